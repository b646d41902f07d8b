module sweeper

go 1.24
