"""`python -m cerise.crypto.precompile` fills Numba's cache, so that no round waits for it."""

import gc

import numpy as np

from cerise.crypto import RoundCipher, UpdateFormat, generate_local_key_shares


def compile_kernels() -> None:
    """Run a small round, which compiles every kernel or loads it from the cache."""
    key_shares = generate_local_key_shares(range(2), 2, "insecure-test")
    cipher = RoundCipher(key_shares[0].public_key, UpdateFormat(100, 1.0), 1, b"")
    contributions = [
        list(cipher.encrypt(cipher.quantize(np.ones(100, dtype)), key_share))
        for key_share, dtype in zip(key_shares.values(), (np.float32, np.float64), strict=True)
    ]
    cipher.verify_chunk(0, 0, contributions[0][0])
    sums = [cipher.add_chunks(*item) for item in enumerate(zip(*contributions, strict=True))]
    partials = {
        holder: [cipher.decrypt_partially(key_share, 0, sums[0])]
        for holder, key_share in key_shares.items()
    }
    cipher.open_sum(key_shares[0], key_shares, sums, partials)


if __name__ == "__main__":
    gc.disable()
    compile_kernels()
