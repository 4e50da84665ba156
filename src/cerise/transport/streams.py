"""The contract between a listener for token-authenticated clients and the protocols above it."""

from typing import Protocol


class Stream(Protocol):
    """One accepted connection. Writing to a closed stream does nothing."""

    def record_unfinished_input(self, byte_count: int) -> None:
        """Report the input that the handler buffers. That may abort this stream or others."""

    def mark_authenticated(self) -> None:
        """Lift the time and rate limits that apply before authentication."""

    def set_reading_paused(self, is_paused: bool) -> None:
        """Stop or resume reading from the socket."""

    def write(self, data: bytes | memoryview) -> None:
        """Send `data` now, and buffer what the socket does not take."""

    async def drain(self) -> None:
        """Wait until the stream takes more output or is closed."""

    def close(self) -> None:
        """Close after sending the buffered output."""

    def abort(self) -> None:
        """Close at once, and discard the buffered output."""


class StreamHandler(Protocol):
    """The application side of one Stream."""

    def handle_data(self, data: bytes) -> None:
        """Consume received plaintext."""

    def handle_close(self) -> None:
        """Release the connection's state. Called once; a last `write` is still attempted."""
