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

	t.Run("a published table that loses its key refuses updates", func(t *testing.T) {
		server.MustExec(t, pgtest.Admin, `CREATE TABLE sent (id int PRIMARY KEY); INSERT INTO sent VALUES (1);
			CREATE PUBLICATION theirs FOR TABLE sent; ALTER TABLE sent DROP CONSTRAINT sent_pkey`)
		if _, err := conn.Exec(t.Context(), "UPDATE sent SET id = 2"); !strings.Contains(fmt.Sprint(err), "replica identity") {
			t.Errorf("got %v", err)
		}
	})
}
