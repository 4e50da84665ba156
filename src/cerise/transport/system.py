"""The functions of Linux and OpenSSL that the kernels of `engine` and `batch` call."""

import platform

import numpy as np
from numba import types

from cerise.native.libc import ADDRESS, INT, SIZE, declare_function
from cerise.transport.batch.openssl import LIBRARY

wait_for_events = declare_function("epoll_wait", INT(INT, ADDRESS, INT, INT))
control_poller = declare_function("epoll_ctl", INT(INT, INT, INT, ADDRESS))
set_timer = declare_function("timerfd_settime", INT(INT, INT, ADDRESS, ADDRESS))
receive_bytes = declare_function("recv", SIZE(INT, ADDRESS, SIZE, INT))
send_bytes = declare_function("send", SIZE(INT, ADDRESS, SIZE, INT))
resize_memory = declare_function("realloc", ADDRESS(ADDRESS, SIZE))
free_memory = declare_function("free", types.void(ADDRESS))

read_session = declare_function("SSL_read", INT(ADDRESS, ADDRESS, INT), LIBRARY)
write_session = declare_function("SSL_write", INT(ADDRESS, ADDRESS, INT), LIBRARY)
control_session = declare_function("SSL_ctrl", SIZE(ADDRESS, INT, SIZE, ADDRESS), LIBRARY)
get_session_error = declare_function("SSL_get_error", INT(ADDRESS, INT), LIBRARY)
clear_errors = declare_function("ERR_clear_error", types.void(), LIBRARY)
get_incoming_bio = declare_function("SSL_get_rbio", ADDRESS(ADDRESS), LIBRARY)
get_outgoing_bio = declare_function("SSL_get_wbio", ADDRESS(ADDRESS), LIBRARY)
read_bio = declare_function("BIO_read", INT(ADDRESS, ADDRESS, INT), LIBRARY)
write_bio = declare_function("BIO_write", INT(ADDRESS, ADDRESS, INT), LIBRARY)
control_bio = declare_function("BIO_ctrl", SIZE(ADDRESS, INT, SIZE, ADDRESS), LIBRARY)
get_bio_size = declare_function("BIO_ctrl_pending", SIZE(ADDRESS), LIBRARY)

# From sys/epoll.h, sys/timerfd.h and openssl/ssl.h.
POLLER_ADD, POLLER_DELETE, POLLER_MODIFY = 1, 2, 3
TIMER_ABSTIME = 1
CTRL_CLEAR_MODE, MODE_RELEASE_BUFFERS = 78, 0x10
# struct epoll_event, which is packed only on x86-64.
EVENT_DTYPE = np.dtype([("mask", "<u4"), ("data", "<i8")], align=platform.machine() != "x86_64")
