# Copies the locked modules to `vendor`, with links that give it the layout of etcd's repository.
go mod vendor
cd vendor
for module in api pkg server; do
    ln -s "go.etcd.io/etcd/$module/v3" "$module"
done
mkdir client
ln -s ../go.etcd.io/etcd/client/pkg/v3 client/pkg
ln -s ../go.etcd.io/etcd/client/v3 client/v3
