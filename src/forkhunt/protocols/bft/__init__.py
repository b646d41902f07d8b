"""What round-based BFT protocols share (docs/adding-a-protocol.md)."""
