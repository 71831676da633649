package postgres_test

import "testing"

// Two new servers give out the same OIDs, here to each other's tables.
func TestTablesThatAreOpenOnAnotherServerAreNoRestore(t *testing.T) {
	t.Parallel()
	const a, b = "CREATE TABLE a (id int PRIMARY KEY);", "CREATE TABLE b (id int PRIMARY KEY);"
	names := []string{"a", "b"}
	former, loaded := unprepared(t, ownDatabase(t), a+b), unprepared(t, ownDatabase(t), b+a)
	former.ok(former.side.CloseForGood(former.ctx, names))
	closed, _, err := former.side.Sight(former.ctx, names, "")
	former.ok(err)
	_, undone, err := loaded.side.Sight(loaded.ctx, names, closed)
	loaded.ok(err)
	loaded.require(!undone, "another server's tables were taken for restored ones")
}
