# A fleet site that got `adopt_unmarked_shifts` left a revoked shift unacknowledged

Case `adoption_setting_needs_restart`, found on real processes by an independent tester (a model). It was a regression from 87e4a196.

- **How it showed:** An unmarked shift was revoked, and the site's `site.toml` then got `adopt_unmarked_shifts = true`. The shift still held its line 45 s later.
- **Cause:** The site took the setting without a restart, after its client had already filtered the revocation out.
- **Fix:** A change of this setting restarts the site, whose new client receives the revocation again.
- **Cost:** That restart.
- **Test:** `test_adoption_of_unmarked_shifts_needs_a_restart` in `tests/site/test_daemon_limits.py`.
