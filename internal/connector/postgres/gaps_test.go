package postgres_test

import (
	"errors"
	"testing"
)

// succeeded is the verdict on a statement that should have been refused.
func succeeded(err error) error {
	if err == nil {
		return errors.New("it was not refused")
	}
	return nil
}

func TestVirtualColumnBesideALargeInputIsARiskToEveryVersion(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), `CREATE TABLE doc (id int PRIMARY KEY, n int, body text STORAGE EXTERNAL, size int GENERATED ALWAYS AS (n + length(body)) VIRTUAL);
		INSERT INTO doc VALUES (1, 0, repeat('a', 50000))`)
	f.table("doc").EveryVersion = true
	f.prepare()
	f.wantRisks("doc.large_values", "doc.size.versions")
}
