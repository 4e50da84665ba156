"""A file with the log clock's offset from CLOCK_BOOTTIME, which is valid until the next reboot."""

from pathlib import Path

from cerise.files import write_file_atomically

CLOCK_OFFSET_NAME = "clock-offset"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def _read_boot_id() -> str:
    return _BOOT_ID_PATH.read_text().strip()


def read_clock_offset_ms(directory: Path) -> int | None:
    """Return None if the file is missing, invalid or from another boot."""
    try:
        offset_text, boot_id = (directory / CLOCK_OFFSET_NAME).read_text().split()
        return int(offset_text) if boot_id == _read_boot_id() else None
    except (OSError, ValueError):
        return None


def write_clock_offset(directory: Path, offset_ms: float) -> None:
    """May raise OSError."""
    content = f"{round(offset_ms)} {_read_boot_id()}\n".encode()
    write_file_atomically(directory / CLOCK_OFFSET_NAME, content)
