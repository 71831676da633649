package alone

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestPostgresAlone(t *testing.T) {
	t.Parallel()
	server := pgtest.New(t)
	conn := server.Connect(t, pgtest.Admin)

	t.Run("a delete that a trigger skips succeeds", func(t *testing.T) {
		server.MustExec(t, pgtest.Admin, `CREATE TABLE held (id int PRIMARY KEY); INSERT INTO held VALUES (1);
			CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
			CREATE TRIGGER hold BEFORE DELETE ON held FOR EACH ROW EXECUTE FUNCTION hold()`)
		if tag, err := conn.Exec(t.Context(), "DELETE FROM held"); err != nil || tag.RowsAffected() != 0 {
			t.Errorf("got %v, %v", tag, err)
		}
	})
	t.Run("a published table that loses its key refuses updates", func(t *testing.T) {
		server.MustExec(t, pgtest.Admin, `CREATE TABLE sent (id int PRIMARY KEY); INSERT INTO sent VALUES (1);
			CREATE PUBLICATION theirs FOR TABLE sent; ALTER TABLE sent DROP CONSTRAINT sent_pkey`)
		if _, err := conn.Exec(t.Context(), "UPDATE sent SET id = 2"); !strings.Contains(fmt.Sprint(err), "replica identity") {
			t.Errorf("got %v", err)
		}
	})
}
