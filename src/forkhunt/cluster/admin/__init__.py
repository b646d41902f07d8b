"""What operators and the command line run: the client, the launcher, backups and exports."""
