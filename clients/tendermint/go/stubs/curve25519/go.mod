module github.com/oasisprotocol/curve25519-voi

go 1.23
