# A trainer that called `sys.exit` ended its operator

Found by an independent tester (a model).

- **Cause.** Handlers of trainer failures catch `Exception`, and `SystemExit` is none.
- **Fix.** The wrapper of a custom trainer converts it to an ordinary failure, also during the import.
- **Test.** `tests/learning/test_trainer.py::test_trainer_that_exits_fails_like_one_that_raises`
