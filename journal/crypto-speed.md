# Speed of the cryptography

**Problem.** The first version met the compute target but not reliably the 0.3 s for proofs: 0.27 to
0.34 s on a busy machine. The initial plan's prototype had taken 0.38 s of compute without proofs.

Kernel times are the best of several on a busy machine, so only large differences mean anything.

| Change | Before | After |
| --- | --- | --- |
| NTT: each stage its own kernel, unsigned indexes (10 ring products) | 16.4 ms | 3.4 ms |
| Gaussian sampler: samples as the inner loop, 4 thresholds per pass (3M) | 52 ms | 33 ms; 8.9 ms in the kernel |
| Body product: a Numba FFT with the twist in its twiddles, for `numpy.fft` (3M) | 114 ms | 27 ms; 7.8 ms in the kernel |
| Modular addition through the multiply-add kernel, not two NumPy temporaries (10 polynomials) | 2.8 ms | 0.17 ms per term |

All four together, alternated three times on a quiet 32-core machine:

| | Before | After |
| --- | --- | --- |
| Compute | 0.171, 0.156, 0.154 s | 0.132, 0.128, 0.123 s |
| Proofs | 0.236, 0.243, 0.232 s | 0.108, 0.108, 0.104 s |

The real gain in compute is 18%, far less than the kernel table suggests. The loop that timed the
kernels paid for page faults on every large temporary, which inflated the NumPy versions. The quiet
machine was also slower than the busy one on the final code (0.128 s against 0.09 to 0.11 s); I did
not find out why.

## Wrong guesses

- I chose the constant-geometry NTT so that LLVM would vectorize it, and assumed that it had. The
  assembly was scalar. It vectorized once the stage was a separate kernel with unsigned indexes; I
  made both changes at once and don't know which mattered.
- I blamed the remaining distance to the limit on `malloc` returning memory to the kernel. Raising
  glibc's trim and mmap thresholds changed nothing (0.117 and 0.103 s against 0.108 and 0.089 s).

## In from the start

PRSS weights are rationals. Over a common denominator they are integers of at most 34 bits, so the
715 sets are summed in int64 with two pieces per weight and reduced once: 10 multiplications per set
and coefficient. The initial plan's matrix product over 16-bit pieces and 6 primes needs 60, and took 153 ms
in its prototype. With truncation to 2,054 coefficients a partial decryption takes 20 ms.

## Only considered

- A table look-up or binary search for the Gaussian: faster, but its timing depends on the noise.
- AES-GCM as the stream: 8.1 GB/s against 4.7 GB/s for CTR as measured. It would save about 7 ms, for
  a less obvious construction.
- Caching the spectrum of `a_i` for an epoch: 240 MB at 30M parameters, to save a few milliseconds
  per million.
