module nerova/client

go 1.26
