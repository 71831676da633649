# A password's tail was shown

**Found by** a tester's lead (a model).

**How it showed.** A URL with `?password=head&tail` was printed with `&tail`, since a secret ended at the first ampersand.

**Fix.** It ends at the first part that has the form of an option. A tail such as `&a=b` is one, to the drivers too, and is still shown.

**Test.** `TestPasswordWithABareAmpersandIsHiddenWhole`.
