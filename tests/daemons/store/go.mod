module forkhunt/store

go 1.26
