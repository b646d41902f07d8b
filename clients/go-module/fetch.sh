# Copies version $2 of the Go module $1 to the directory `upstream`.
# Go verifies the download with its checksum database. The go.sum beside this script pins the default releases too.
go mod download "$1@v$2"
if checksum=$(grep -F "$1 v$2 " "$(dirname "$0")/go.sum"); then
    go mod download -json "$1@v$2" | grep -qF "\"Sum\": \"${checksum##* }\"" || {
        echo "the checksum of $1@v$2 is not ${checksum##* }"
        exit 1
    }
fi
cp -R --no-preserve=mode "$(go list -m -f '{{.Dir}}' "$1@v$2")" upstream
