"""Key generation without a dealer, and key epochs. See docs/cryptography.md."""

from cerise.rounds.keys.certificate import EpochCertificate
from cerise.rounds.keys.manager import KeyManager
from cerise.rounds.keys.messages import KeyGenerationError
from cerise.rounds.keys.relay import KeyRelay

__all__ = ["EpochCertificate", "KeyGenerationError", "KeyManager", "KeyRelay"]
