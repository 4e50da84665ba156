# The round that was open during the activation could abort

`activation_aborts_open_round`, found by an independent tester (a model). It was never released. A round with ten matching signatures aborted, if one was of an operator that had not contributed.

- **Cause.** [The log requires member lists](late-activation-voids-model.md) from the activation on, but a signer kept the cluster version with which its round had opened.
- **Fix.** A signer sends its list once it has the activating manifest.
- **Cost.** None.
- **Test.** `tests/rounds/simulation/test_partial_activation.py::test_round_that_spans_the_activation_is_published`
