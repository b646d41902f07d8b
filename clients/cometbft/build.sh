# Builds the daemon of release $1, whose module has the checksum $2, into $OUTPUT.
# The build runs inside the unmodified module, so the release's own go.sum pins every dependency.
module="github.com/cometbft/cometbft@$1"
go mod download -json "$module" | grep -qF "\"Sum\": \"$2\"" || {
    echo "$module cannot be downloaded, or its checksum is not $2"
    exit 1
}
go build -C "$(go env GOMODCACHE)/$module" -trimpath -buildvcs=false -ldflags=-w -o "$OUTPUT" ./cmd/cometbft
