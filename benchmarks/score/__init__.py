"""The main benchmark: root causes that real campaigns save, with many bugs planted at once."""
