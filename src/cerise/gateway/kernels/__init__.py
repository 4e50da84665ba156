"""The rules for each request, compiled. They perform no I/O, and take the time as an argument."""
