"""ext4 with its default mount options, as far as a crash shows it (journal/decisions/native-file-system.md).

A running node only logs its file operations. A crash derives the surviving tree from that log.
"""
