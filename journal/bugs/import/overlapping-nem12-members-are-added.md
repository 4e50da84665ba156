# Days in two files of an archive were stored twice

- Case: `connectors/overlapping_nem12_members_are_added`, found by an independent tester (a model).
- Symptom: A day that two NEM12 members shared had twice its power, and of an estimate and its correction the larger won.
- Cause: Only adjacent parts of a channel were merged, by their maximum; the others were added.
- Fix: A site's parts are collected from the whole archive and merged by channel. Different values are refused.
- Cost: The channels pass through a temporary file once more.
- Test: `tests/history/test_channels.py`.
