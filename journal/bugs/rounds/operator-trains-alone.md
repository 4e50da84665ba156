# An operator that trained alone revealed its mean gradient

KT4, found by a review of the journal and documents (a model). While only one operator's sites trained, the mean of the decrypted
sums approached its mean gradient: cosine 0.57 after a day and 0.80 after 91.

- **Cause.** An update of pure noise counted toward the 10 of a sum. The solo allowance limited the step, but not what was decrypted.
- **Fix.** An operator adds its gradient only if the previous manifest of the same round kind showed 10 active operators. The
  activities were already noised and public, so this is post-processing and the accounting is unchanged. Aggregators choose the manifest
  and can hide it, so from cluster version 5 holders also refuse a sum with gradients of fewer than 6 active operators. With 10 instead of
  6, one absent operator could abort a round.
- **No new field.** Release 0.3.0 refuses unknown header fields, and would take steps on noise for a withheld update's activity.
  Scaled by 2^-60, the activity is both the flag and a zero to the old step rule. Withholding still [needs the activation](upgrade-exposes-last-operator.md).
- **Round kinds** no longer depend on an operator's opt-in, or operators would disagree about the quorum. They change whenever sites can start.
  Otherwise yesterday's starters would form the quorum of an operator that starts today.
- **Considered.** Administrators could declare their operators ready, and share one calendar. That needs an upgrade step, changes the
  schedule, and leaks as before if nine declare without data. Refusing to open such sums would abort every round, and sites would fall back.
- **Cost.** An alliance learns only once 10 operators have about 110 training sites each. Each phase, and each restart of an operator, loses the
  first rounds of each kind. Withheld rounds are charged. If five or fewer operators keep the quorum over the others' restart, one round of each kind
  aborts. One dishonest operator can abort rounds by claiming a gradient while the others withhold theirs.
- **What remains.** One sum after the others' sites stop (cosine 0.05). It was 11 sums and 0.17 until a fall of the median activity ended the quorum. An operator that is far larger than all others together
  dominates the sum. Members that report false activities count toward the quorum, and colluders can subtract their gradients.
  [The figures](../../../docs/performance/policy.md#an-operator-that-trains-alone) are from `benchmarks/policy_alone.py`.
- **Tests.** `tests/rounds/simulation/test_single_operator_data.py` measures the gradients in each decrypted sum. Its earlier form
  demanded that no such round publishes, which would forbid a sum of pure noise. Also `tests/learning/test_gradient_quorum.py`.
