# Copies release $1, whose module has the checksum $2, to the directory `upstream`.
module="github.com/cometbft/cometbft@$1"
go mod download -json "$module" | grep -qF "\"Sum\": \"$2\"" || {
    echo "$module cannot be downloaded, or its checksum is not $2"
    exit 1
}
cp -R --no-preserve=mode "$(go env GOMODCACHE)/$module" upstream
