module clients/go

go 1.26
