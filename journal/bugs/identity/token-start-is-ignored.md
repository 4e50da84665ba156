# A token's `nbf` claim was ignored

- **Symptom.** A token that an operator signed with other software, to be valid from a later time, worked at once.
- **Cause.** The verifier checks only the JWS signature, and read no claim that `cerise token issue` does not write.
- **Fix.** `nbf` is a claim, checked by the same clock as `exp`. A renewal keeps it. It may be fractional, as RFC 7519 permits.
- **Test.** `tests/identity/test_tokens.py::test_token_is_refused_before_its_nbf_claim`
