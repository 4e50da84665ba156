# Direct or hybrid ciphertexts

**Problem.** An operator uploads 3 million parameters per round, and the targets are 13.5 MB and a
tenth of OpenFHE's compute. Flooding needs a 186-bit modulus, so a coefficient under the threshold
layer costs 48 bytes to carry 18 bits.

Both layouts were written together behind one interface: a contribution is a list of chunks, of
which the first are threshold ciphertexts and the rest bodies. The round protocol has no branch on
the layout.

| 14 x 3M, one core of a busy machine | Upload | Compute | Prove one, verify 14 | A holder downloads |
| --- | --- | --- | --- | --- |
| Direct (one run) | 174 MB | 17.6 s | 4.8 s | 2.4 GB, and 72 MB per partial |
| Hybrid (medians of 3 or 5 repeats) | 12.9 MB | 0.09 to 0.11 s | 0.06 s | 25 MB, and 49 KB per partial |

The download sizes are computed from the chunk sizes. Hybrid is the default. Direct stays selectable
for those who don't accept Hint-RLWE against colluding operators that follow the protocol.

Direct loses to tuned OpenFHE (4.4 s) as well. 16 of its 17.6 s are the partial decryption: PRSS
expands 715 seeds per coefficient. That is the price of answers that don't depend on the quorum.

## Choices inside the layouts

- **Plaintext modulus = first prime.** The initial plan has a scale of 2^155 and a tag in reserved
  coefficients. My first plan split the tag into 16-bit limbs so that sums would not overflow. On
  paper that leaks: colluding operators know the pads, and the sums of limbs reveal carries, which
  depend on individual updates. With the scale equal to the product of five primes, messages wrap
  exactly modulo the sixth, and the tag reveals only a function of the sum.
- **The saturated count is encrypted** beside the tag. In a header it would describe one update.
- **31-bit primes, not the initial plan's 30.** Residues take 4 bytes either way. The derived budget gives
  146 bits of flooding and 40 bits of security up to 5,661 blocks per round. My first estimate, with 144
  bits and infinity norms, fell short of 40 for a 30M direct model. L2 and operator norms gain 3 bits.
- **One proof per 8 blocks.** A proof per block would add 240 MB to the direct upload (computed). One
  challenge per repetition and block keeps the proof at 0.66 MB per chunk, for 30 MB. The cost is
  more aborts: an attempt succeeds 32% of the time against 87% (computed). One proof for the whole
  upload was only considered: it needs wider masks, and chunks could not be verified one at a time.
- **Truncated `c0` and partials.** The hybrid key fills 2,054 of 8,192 coefficients, so flooding is
  generated for a quarter of the block.
- **Tensor-product tag vectors.** Five full random vectors would take 60 MB of AES output. Row and
  column factors take 70 KB, and the tag 2.4 ms.
- **Responses as int32,** not packed to 27 bits. Packing would save 0.1 MB that the target does not
  need (only considered).

The 214-bit limit at degree 8192 is from the initial plan. The table's other rows are recalled from the
published homomorphic-encryption guidelines and were not checked with an estimator; the only one in
use allows 53 bits where the body has 32.

The papers in the modules' docstrings are cited from memory. Only the title and venue of the one on pseudorandom
secret sharing were checked against other sources.
