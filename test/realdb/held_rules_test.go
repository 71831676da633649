package realdb

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// usersSettings are those of a user's own session, but for more patience.
const usersSettings = "SET tidemark.late_rules = off; SET tidemark.rule_timeout = '2 min'"

func (m *migration) deployer() *pgx.Conn {
	m.Helper()
	conn := m.pg.Connect(m, pgtest.App)
	m.did(conn.Exec(m.Context(), usersSettings))
	return conn
}

func (m *migration) wantDDLRefused(conn *pgx.Conn, why, ddl string) {
	m.Helper()
	if _, err := conn.Exec(m.Context(), ddl); err == nil || !strings.Contains(err.Error(), why) {
		m.Fatalf("%s: got %v, want %q", ddl, err, why)
	}
}

func TestRuleHoldsOnALiveTargetOnceItsDDLHasCommitted(t *testing.T) {
	m := liveOrders(t)
	ctx, deploy, orders := t.Context(), m.deployer(), m.app.Collection("orders")
	m.did(deploy.Exec(ctx, `BEGIN;
		ALTER TABLE orders ADD CONSTRAINT brief CHECK (length(note) < 9) NOT VALID; ALTER TABLE orders VALIDATE CONSTRAINT brief;
		ALTER TABLE orders ADD tier int NOT NULL DEFAULT 0; ALTER TABLE orders ALTER tier DROP DEFAULT;
		ALTER TABLE lines ADD CONSTRAINT counted CHECK (qty > 0), ALTER qty SET NOT NULL; COMMIT`))
	m.wantInvalid("brief")(orders.UpdateByID(ctx, 1, bson.M{"$set": bson.M{"note": "far too long"}}))
	m.wantInvalid("counted")(orders.UpdateByID(ctx, 1, bson.M{"$set": bson.M{"lines.0.qty": 0}}))
	m.wantInvalid("qty")(orders.UpdateByID(ctx, 1, bson.M{"$set": bson.M{"lines.0.qty": nil}}))
	m.awaitSchema()

	m.wantDDLRefused(deploy, "cannot keep such a check", "ALTER TABLE orders ADD CHECK (lower(note) = note)")
	m.did(deploy.Exec(ctx, "BEGIN; ALTER TABLE orders ADD CHECK (note <> 'x')"))
	m.set("orders", 2, bson.M{"note": "x"}) // which the table's lock keeps from PostgreSQL
	m.wantDDLRefused(deploy, "a document there breaks it", "COMMIT")
	m.awaitSchema()

	const unique = "CREATE UNIQUE INDEX ON orders (note) WHERE id > 0"
	m.wantDDLRefused(deploy, "built only later", unique)
	m.rollback()
	m.did(deploy.Exec(ctx, unique))
	m.awaitSchema()
	m.cutover()
	if _, err := orders.UpdateByID(ctx, 3, bson.M{"$set": bson.M{"note": "x"}}); !mongo.IsDuplicateKeyError(err) {
		t.Fatalf("a duplicate got %v", err)
	}

	// This one is let through, outlives the leader, and then fails.
	m.did(deploy.Exec(ctx, "BEGIN; SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE orders ADD CONSTRAINT shy CHECK (note <> 'y')"))
	for _, control := range m.cli.Role(node.Control) {
		m.ok(control.Kill())
		m.ok(control.Start())
	}
	clitest.Eventually(t, "finish to be refused", func() bool {
		output, code := m.cli.Run("finish")
		if code == 0 {
			t.Fatal(output)
		}
		return strings.Contains(output, `adds the check "shy" is still open`)
	})
	setY := func() (any, error) { return orders.UpdateByID(ctx, 3, bson.M{"$set": bson.M{"note": "y"}}) }
	m.wantInvalid("shy")(setY())
	m.did(deploy.Exec(ctx, "ROLLBACK"))
	clitest.Eventually(t, "the check to go", func() bool { _, err := setY(); return err == nil })
	m.rollback()
	m.wantRows("SELECT id, note FROM orders WHERE note IS NOT NULL ORDER BY id", "(2,x) (3,y)")
	m.wantNoCopyAgain()
}

func TestRollbackEndsTheDeployThatHoldsUpTheWayBack(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	const alter = "BEGIN; ALTER TABLE acct ADD CONSTRAINT capped CHECK (bal < 1000000)"
	ctx, admin := t.Context(), m.pg.Connect(t, pgtest.Admin)
	m.did(admin.Exec(ctx, alter))
	m.cli.Refused(fmt.Sprintf("a table is being altered: let session %d", admin.PgConn().PID()), "rollback")
	m.did(admin.Exec(ctx, "ROLLBACK"))
	m.cli.Ready()

	deploy := m.deployer()
	m.did(deploy.Exec(ctx, alter))
	m.cli.Run("rollback", "--dry-run")
	m.did(deploy.Exec(ctx, "SELECT 1"))
	m.set("acct", 1, bson.M{"bal": 7})           // which the table's lock keeps from PostgreSQL
	m.cli.Must("rollback", "--max-pause", "60s") // No pause would be long enough beside that lock.
	if _, err := deploy.Exec(ctx, "COMMIT"); err == nil {
		t.Fatal("the deploy outlived the rollback")
	}
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")
	m.wantRows("SELECT count(*) FROM pg_constraint WHERE conname = 'capped'", "(0)")
}
