# A loss that was accepted just after a `recopy` was not honoured

**Found by** CI, where `TestRecopyThatAcceptsALossKeepsNothingMore` failed once.

**How it showed.** `recopy` was followed at once by `recopy acct --accept-loss acct`. The table was compared and its row kept all the same. With more rows than can be kept, the copy would have stopped until the operator asked again.

**Cause.** A `recopy` of everything begins with a reset, which hands the list of tables to compare to the copy that follows it. A `recopy` of one table takes it from the jobs that exist. The copy that came after the reset was a later job, and so had the table again, with the old list.

**Wrong guess.** That the first copy had begun its comparison before the pause. Two seconds between the commands changed nothing. Two seconds within the reset made the test fail.

**Fix.** A `recopy` that the operator asks for also lowers what a reset under way hands on.

**Test.** `TestALossThatIsAcceptedDuringAResetIsNotSparedAfterIt` forces that order. The first test is unchanged.

**Cost.** None.
