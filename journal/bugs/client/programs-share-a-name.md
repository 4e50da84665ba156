# Two packages of one name counted as one program

Found by reading the fix of `same_module_name_frees_running_shift`. An independent tester (a model) then found the opposite error, `linked_module_changes_program`, on real processes.

- **How it showed:** Two directories that each ran `python -m app.main` got one name. Once the requester had restarted, the other program could free the lines of its running load.
- **Cause:** A program's identity was guessed from its script's path, by rules for packages, links and `PWD`.
- **Fix:** [Only an identical command, or an equal `program_name`,](../../request-log.md#what-is-a-program) is the same program.
- **Failed attempts:** Three more rules for paths, each of which fixed one case.
- **Cost:** A release in a new working directory needs `program_name`, also behind a symbolic link, and so does a restart with other arguments. So the scripts of `linked_module_changes_program`, `working_directory_link_changes_program`, `takeover_drops_revocations` and `restarted_program_acknowledges_slowly`, which all change an argument, still fail. The test that followed a link across releases became `test_program_name_replaces_the_invocation`.
- **Test:** `test_only_an_identical_command_is_the_same_program` and `test_scripts_with_one_name_in_different_directories_are_different_programs` in `tests/client/test_request_log.py`.
