# `fleet import` failed for a file with over 32 label columns

- **Found by** the tester of the changes to queries and reports, who imported the same files with 069217c1 and with this round's binary.
- **How it showed.** A row with one label and 39 empty cells was enrolled, and the command then failed with "40 labels exceed the limit of 32". No edge of the file got its labels, and repeating it did not help. 069217c1 accepted the file.
- **Cause.** The fix of user-6 sends each empty cell as a removal, in one set with the edge's labels. The limit of a set counts removals.
- **Fix.** The removals precede the labels, in sets of up to 32.
- **Test.** `TestImportMayHaveMoreLabelColumnsThanAnEdgeHasLabels` in test/labels.
- **Cost.** A row with an empty cell and a label is two sets instead of one.
