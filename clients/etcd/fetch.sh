# Copies the go.etcd.io modules to `upstream`, with links that give it the layout of etcd's repository.
# `modules` is a module cache that leads to those copies. Unlike `vendor`, it leaves the executable as it is.
# A release without a go.mod here gets the dependencies that it requires itself.
if ! test -e go.mod; then
    go mod download "go.etcd.io/etcd/server/v3@v$RELEASE"
    go mod init forkhunt/etcd
    go get -tool "go.etcd.io/etcd/server/v3@v$RELEASE"
fi
go mod download
cache=$(go env GOMODCACHE)
mkdir -p modules upstream/client
ln -s "$cache"/* modules
rm modules/go.etcd.io
go list -m -f '{{if .Dir}}{{.Path}} {{.Version}}{{end}}' go.etcd.io/... | while read -r path version; do
    mkdir -p "upstream/${path%/*}" "modules/${path%/*}"
    cp -R --no-preserve=mode "$cache/$path@$version" "upstream/$path"
    ln -s "$PWD/upstream/$path" "modules/$path@$version"
done
# Go ignores the requirements of these copies, so the build refuses a patch that changes them.
find upstream -name go.mod | sort | xargs sha256sum >requirements.sum
cd upstream
for directory in api client/pkg pkg server; do
    ln -rs "go.etcd.io/etcd/$directory/v3" "$directory"
done
ln -rs go.etcd.io/etcd/client/v3 client/v3
