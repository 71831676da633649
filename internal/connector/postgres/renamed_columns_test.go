package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
)

func TestReplayWritesNoColumnThatHasTakenAnothersName(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"replaced": "ALTER TABLE users RENAME ssn TO kept; ALTER TABLE users ADD ssn text",
		"swapped":  "ALTER TABLE users RENAME ssn TO x; ALTER TABLE users RENAME email TO ssn; ALTER TABLE users RENAME x TO email",
	} {
		t.Run(name, func(t *testing.T) {
			f := parallel(t, "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, ssn text); INSERT INTO users VALUES (1, 'a', 'secret')")
			f.table("users").Columns[2].Excluded = true
			f.cutOver()
			f.ok(f.apply(f.put("users", 1, "b", nil)))
			f.exec("ALTER TABLE users ALTER email SET DEFAULT 'x'") // which is no reason to stop
			f.ok(f.apply(f.put("users", 1, "c", nil)))
			f.exec(change)
			err := f.apply(f.put("users", 1, "d", nil))
			f.want("SELECT users::text IN ('(1,c,secret)', '(1,c,secret,)') FROM users", "true")
			f.fails(err, catalog.ErrChanged)
		})
	}
}
