"""The file formats of native builds, and how to pack an executable into one."""
