# Writes $1/overlay.json, which changes six files of Go's standard library for speed (journal/decisions/tendermint.md).
directory=$1 source=$GOROOT/src
mkdir -p "$directory"

# Copies the file $1 to $directory/$2, with the sed expression $3 applied.
edit_file() {
    sed "$3" "$source/$1" > "$directory/$2"
    if cmp -s "$source/$1" "$directory/$2"; then
        echo "the expression $3 does not match in $source/$1"
        exit 1
    fi
}

# The host boots a module once if _initialize draws no random bytes, and otherwise once for each seed.
edit_file runtime/os_wasip1.go runtime.go 's/if random_get(&r\[0\], size(len(r))) != 0 {/if true {/'
edit_file syscall/fs_wasip1.go syscall.go 's/errno := random_get(.*/errno := Errno(0)/'
# Each of these calls makes the linker keep every exported method. None is ever executed.
edit_file reflect/type.go type.go 's/yield(t.Method(i))/yield(Method{Index: i})/'
edit_file reflect/value.go value.go 's/yield(rtype.Method(i), v.Method(i))/yield(Method{Type: rtype, Index: i}, v)/'
edit_file text/template/exec.go template.go 's/ptr.MethodByName(fieldName)/(reflect.Value{})/'

cat > "$directory/overlay.json" <<END
{"Replace": {
    "$source/runtime/os_wasip1.go": "$directory/runtime.go",
    "$source/syscall/fs_wasip1.go": "$directory/syscall.go",
    "$source/reflect/type.go": "$directory/type.go",
    "$source/reflect/value.go": "$directory/value.go",
    "$source/text/template/exec.go": "$directory/template.go",
    "$source/crypto/internal/fips140/sha256/sha256block_noasm.go": "_overlay/sha256block.go"
}}
END
