"""The mutation benchmark: single edits of the clients' cores, as an untuned bug set of any size."""
