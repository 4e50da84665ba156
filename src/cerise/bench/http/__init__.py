"""The benchmark of the HTTPS API."""
