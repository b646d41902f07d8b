"""The Linux interface that a client sees. A method `sys_NAME` answers the system call NAME.

A handler takes the six argument registers as signed integers. It returns the call's result, or None
after it has blocked or ended the calling thread.
"""
