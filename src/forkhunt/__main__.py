"""`python -m forkhunt` is the `forkhunt` command."""

from forkhunt.cli.main import main

if __name__ == "__main__":
    main()
