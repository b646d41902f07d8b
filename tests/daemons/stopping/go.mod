module forkhunt/stopping

go 1.26
