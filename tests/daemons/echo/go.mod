module forkhunt/echo

go 1.26
