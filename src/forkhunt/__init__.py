"""Find, minimize and replay disagreements between clients of one agreement protocol."""
