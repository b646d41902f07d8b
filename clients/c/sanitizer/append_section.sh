#!/bin/sh
# Usage: append_section.sh SANITIZED MODULE
# Appends the module SANITIZED to MODULE, as the custom section in which forkhunt looks for it.
set -e
name=forkhunt_sanitized
size=$((1 + ${#name} + $(wc -c < "$1")))
# The section id, its size as a five-byte LEB128 number, and the length of its name.
for byte in 0 $((size & 127 | 128)) $((size >> 7 & 127 | 128)) $((size >> 14 & 127 | 128)) \
    $((size >> 21 & 127 | 128)) $((size >> 28)) ${#name}; do
    printf "\\$(printf %o "$byte")"
done >> "$2"
printf %s "$name" | cat - "$1" >> "$2"
