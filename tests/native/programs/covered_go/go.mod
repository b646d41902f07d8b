module example.test/covered

go 1.24
