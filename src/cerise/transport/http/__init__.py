"""An HTTP/1.1 server over TlsServer, with bearer tokens and RFC 9457 problem documents."""
