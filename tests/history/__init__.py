"""Records what clients send and receive while nodes fail, and checks it against docs/promises.md."""
