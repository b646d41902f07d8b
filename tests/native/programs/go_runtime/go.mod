module goruntime

go 1.24
