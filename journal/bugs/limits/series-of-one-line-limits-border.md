# A series for one line or area limited the whole border

An independent tester (a model) found it by reading, and a test then reproduced it. A series with `connectingLine_RegisteredResource.mRID` set the border's interface. Two areas of one region with equal capacities set one of them instead of the sum.

- **Cause.** The reader ignored the line, and merged all rows of a direction.
- **Fix.** A series for one line needs `--line` among parallel lines. A file with two lines or pairs of areas for one direction is an error. Separate files still overwrite each other, which gives less than the sum.
- **Cost.** None.
- **Test.** `tests/client/test_limit_files.py::test_two_borders_of_one_region_are_not_read_as_one_limit`, and `test_interface_takes_the_capacity_of_its_border_and_rows_without_a_source`
