"""OpenSSL's public API, in the shape of the `ssl` classes that TlsStream uses.

The `ssl` module does not expose its `SSL *` pointers, so a connection that kernels use is created
here. The library is the one that `ssl` has loaded.
"""

import _ssl
import ctypes
import os
import ssl
import tempfile
from ctypes import c_char_p, c_int, c_long, c_size_t, c_uint64, c_ulong, c_void_p
from pathlib import Path
from typing import Any

from cerise.errors import InputError

# Symbols resolve through the extension's dependencies. An interpreter with a built-in `_ssl`
# exports none, and gets the system's library. PyDLL keeps the GIL during these short calls.
LIBRARY = ctypes.PyDLL(getattr(_ssl, "__file__", "libssl.so.3"))

# From openssl/ssl.h and openssl/bio.h.
ERROR_WANT_READ = 2
ERROR_ZERO_RETURN = 6
_CTRL_MODE, _MODE_RELEASE_BUFFERS = 33, 0x10
_CTRL_SET_GROUPS_LIST = 92
_CTRL_SET_MIN_PROTOCOL = 123
_FILETYPE_PEM = _VERIFY_PEER = 1
BIO_CTRL_INFO = 3

MAX_RECORD_SIZE = 16_384


def _declare_function(name: str, result_type: Any, *argument_types: Any) -> Any:
    return ctypes.PYFUNCTYPE(result_type, *argument_types)((name, LIBRARY))


_get_method = _declare_function("TLS_method", c_void_p)
_create_context = _declare_function("SSL_CTX_new", c_void_p, c_void_p)
_free_context = _declare_function("SSL_CTX_free", None, c_void_p)
_control_context = _declare_function("SSL_CTX_ctrl", c_long, c_void_p, c_int, c_long, c_char_p)
_set_options = _declare_function("SSL_CTX_set_options", c_uint64, c_void_p, c_uint64)
_set_ticket_count = _declare_function("SSL_CTX_set_num_tickets", c_int, c_void_p, c_size_t)
_load_chain = _declare_function("SSL_CTX_use_certificate_chain_file", c_int, c_void_p, c_char_p)
_load_key = _declare_function("SSL_CTX_use_PrivateKey_file", c_int, c_void_p, c_char_p, c_int)
_check_key = _declare_function("SSL_CTX_check_private_key", c_int, c_void_p)
_set_verify_mode = _declare_function("SSL_CTX_set_verify", None, c_void_p, c_int, c_void_p)
_load_authority = _declare_function(
    "SSL_CTX_load_verify_locations", c_int, c_void_p, c_char_p, c_char_p
)
_create_session = _declare_function("SSL_new", c_void_p, c_void_p)
_free_session = _declare_function("SSL_free", None, c_void_p)
_set_buffers = _declare_function("SSL_set_bio", None, c_void_p, c_void_p, c_void_p)
_set_server_role = _declare_function("SSL_set_accept_state", None, c_void_p)
_set_client_role = _declare_function("SSL_set_connect_state", None, c_void_p)
_set_server_name = _declare_function("SSL_set1_host", c_int, c_void_p, c_char_p)
_advance_handshake = _declare_function("SSL_do_handshake", c_int, c_void_p)
_read_session = _declare_function("SSL_read", c_int, c_void_p, c_char_p, c_int)
_write_session = _declare_function("SSL_write", c_int, c_void_p, c_char_p, c_int)
_shut_down_session = _declare_function("SSL_shutdown", c_int, c_void_p)
_get_error = _declare_function("SSL_get_error", c_int, c_void_p, c_int)
_peek_error = _declare_function("ERR_peek_error", c_ulong)
_get_error_reason = _declare_function("ERR_reason_error_string", c_char_p, c_ulong)
_clear_errors = _declare_function("ERR_clear_error", None)
_get_memory_method = _declare_function("BIO_s_mem", c_void_p)
_create_buffer = _declare_function("BIO_new", c_void_p, c_void_p)
_retain_buffer = _declare_function("BIO_up_ref", c_int, c_void_p)
_free_buffer = _declare_function("BIO_free", c_int, c_void_p)
_read_buffer = _declare_function("BIO_read", c_int, c_void_p, c_char_p, c_int)
_write_buffer = _declare_function("BIO_write", c_int, c_void_p, c_char_p, c_int)
_get_pending_size = _declare_function("BIO_ctrl_pending", c_size_t, c_void_p)


def _require_address(address: int | None) -> int:
    if address is None:
        raise MemoryError(f"OpenSSL cannot allocate an object: {_take_error_reason()}")
    return address


def _take_error_reason() -> str:
    """Empty this thread's error queue, which the `ssl` module shares, and return its cause."""
    reason = _get_error_reason(_peek_error()) or b"unknown error"
    _clear_errors()
    return str(reason.decode())


class MemoryBuffer:
    """The counterpart of `ssl.MemoryBIO`."""

    __slots__ = ("address",)

    def __init__(self) -> None:
        self.address = _require_address(_create_buffer(_get_memory_method()))

    def __del__(self) -> None:
        _free_buffer(self.address)

    @property
    def pending(self) -> int:
        return int(_get_pending_size(self.address))

    def read(self) -> bytes:
        if not (size := self.pending):
            return b""
        data = ctypes.create_string_buffer(size)
        _read_buffer(self.address, data, size)
        return data.raw

    def write(self, data: memoryview) -> int:
        if _write_buffer(self.address, bytes(data), len(data)) != len(data):
            raise ssl.SSLError(_take_error_reason())
        return len(data)


class Session:
    """The counterpart of `ssl.SSLObject`. Use only from the event loop's thread."""

    __slots__ = ("address",)
    _record = ctypes.create_string_buffer(MAX_RECORD_SIZE)

    def __init__(
        self,
        context_address: int,
        incoming: MemoryBuffer,
        outgoing: MemoryBuffer,
        server_name: str | None,
    ) -> None:
        """Create a client of `server_name`, or a server if that is None."""
        self.address = _require_address(_create_session(context_address))
        # The session takes over one reference to each buffer.
        _retain_buffer(incoming.address)
        _retain_buffer(outgoing.address)
        _set_buffers(self.address, incoming.address, outgoing.address)
        if server_name is None:
            _set_server_role(self.address)
        elif _set_server_name(self.address, server_name.encode()):
            _set_client_role(self.address)
        else:
            raise ssl.SSLError(_take_error_reason())

    def __del__(self) -> None:
        _free_session(self.address)

    def do_handshake(self) -> None:
        _clear_errors()
        if (result := _advance_handshake(self.address)) <= 0:
            raise self._create_error(result)

    def read(self, max_size: int) -> bytes:
        """Return the plaintext of one record, or b"" after the peer's close_notify."""
        _clear_errors()
        size = _read_session(self.address, self._record, min(max_size, MAX_RECORD_SIZE))
        if size <= 0 and _get_error(self.address, size) != ERROR_ZERO_RETURN:
            raise self._create_error(size)
        return ctypes.string_at(self._record, max(size, 0))

    def write(self, data: bytes | memoryview) -> int:
        _clear_errors()
        if data and (result := _write_session(self.address, bytes(data), len(data))) <= 0:
            raise self._create_error(result)
        return len(data)

    def unwrap(self) -> None:
        _shut_down_session(self.address)
        _clear_errors()

    def _create_error(self, result: int) -> ssl.SSLError:
        if _get_error(self.address, result) == ERROR_WANT_READ:
            return ssl.SSLWantReadError()
        return ssl.SSLError(_take_error_reason())


class Context:
    """The counterpart of `ssl.SSLContext`, with the settings of those in `identity.tls`."""

    def __init__(self) -> None:
        address = self.address = _require_address(_create_context(_get_method()))
        _set_options(address, ssl.OP_CIPHER_SERVER_PREFERENCE)
        # An idle connection then holds no record buffers.
        _control_context(address, _CTRL_MODE, _MODE_RELEASE_BUFFERS, None)
        _set_ticket_count(address, 0)
        if ssl.OPENSSL_VERSION_INFO < (3, 5):
            _control_context(address, _CTRL_SET_GROUPS_LIST, 0, b"X25519:P-256")
        if not _control_context(address, _CTRL_SET_MIN_PROTOCOL, ssl.TLSVersion.TLSv1_3, None):
            raise ssl.SSLError(_take_error_reason())

    def __del__(self) -> None:
        """Each session holds its own reference to the context."""
        _free_context(self.address)

    def wrap_bio(
        self,
        incoming: MemoryBuffer,
        outgoing: MemoryBuffer,
        server_side: bool,
        server_hostname: str | None,
    ) -> Session:
        return Session(self.address, incoming, outgoing, None if server_side else server_hostname)


def create_server_context(certificate_path: Path, key_path: Path) -> Context:
    """Return the counterpart of `NodeTls.public_server`."""
    context = Context()
    if not (
        _load_chain(context.address, os.fsencode(certificate_path))
        and _load_key(context.address, os.fsencode(key_path), _FILETYPE_PEM)
        and _check_key(context.address)
    ):
        raise InputError(
            f"{certificate_path}: cannot load the certificate with {key_path.name} "
            f"({_take_error_reason()}); install a certificate with `cerise member install`"
        )
    return context


def create_client_context(ca_certificate_pem: str) -> Context:
    """Return a context that trusts only this authority, and verifies the server's name."""
    context = Context()
    _set_verify_mode(context.address, _VERIFY_PEER, None)
    with tempfile.NamedTemporaryFile("w", buffering=1) as file:
        print(ca_certificate_pem, file=file)
        if not _load_authority(context.address, os.fsencode(file.name), None):
            raise InputError(f"cannot load the authority's certificate: {_take_error_reason()}")
    return context
