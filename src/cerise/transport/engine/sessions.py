"""Finds the `SSL *` behind an `ssl.SSLObject`, with OpenSSL's public API."""

import ctypes
import functools
from ctypes import c_int, c_long, c_void_p

from cerise.transport import tls_stream
from cerise.transport.batch.openssl import LIBRARY

# CRYPTO_EX_INDEX_SSL and CRYPTO_EX_new of openssl/crypto.h.
_SESSION_CLASS_INDEX = 0
_NewCallback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p, c_void_p, c_int, c_long, c_void_p)
_add_index = ctypes.PYFUNCTYPE(c_int, c_int, c_long, c_void_p, _NewCallback, c_void_p, c_void_p)(
    ("CRYPTO_get_ex_new_index", LIBRARY)
)


def _record_session(address: int, *_arguments: object) -> None:
    tls_stream.thread_state.last_session_address = address


# OpenSSL keeps its address for the life of the process.
_session_callback = _NewCallback(_record_session)


@functools.cache
def watch_sessions() -> None:
    """Give each later TlsStream its `session_address`.

    It stays 0 if the interpreter has its own copy of OpenSSL, which kernels cannot call.
    """
    _add_index(_SESSION_CLASS_INDEX, 0, None, _session_callback, None, None)
