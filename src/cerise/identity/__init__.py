"""Certificates, TLS contexts and access tokens.

`tls`, `principal` and `credentials` import no cryptographic library, so clients start quickly.
"""
