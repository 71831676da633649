package realdb

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func migrateStates(t *testing.T, options mongotest.Options) *migration {
	return migrate(t, setup{mongo: options, file: "mapping: {pay: {every_version: true}}", schema: `
		CREATE TYPE state AS ENUM ('new'); CREATE TABLE pay (id int PRIMARY KEY, state state, step int, note varchar(1), amt numeric(1));
		INSERT INTO pay VALUES (1, 'new', 0)`})
}

// widenAfterADryRun fails if the target misses a version of the row.
func (m *migration) widenAfterADryRun() error {
	m.cli.Must("cutover", "--dry-run")
	stream, err := m.admin.Collection("pay").Watch(m.Context(), bson.A{})
	m.ok(err)
	defer stream.Close(m.Context())
	// Replay meets these within milliseconds, and the plan hears of each change at its next look.
	for step := 1; step < 6; step += 2 {
		m.sql(fmt.Sprintf("ALTER TYPE state ADD VALUE 'held%d'; ALTER TABLE pay ALTER note TYPE varchar(%d), ALTER amt TYPE numeric(%[2]d)", step, step+1))
		m.sql(fmt.Sprintf(`UPDATE pay SET state = 'held%d', step = %[1]d, note = repeat('x', %[1]d + 1), amt = 10 ^ %[1]d;
			UPDATE pay SET state = 'new', step = %[1]d + 1, note = NULL, amt = NULL`, step))
		m.awaitDocuments(1, "pay", bson.M{"step": step + 1})
	}
	return m.sixVersions(stream)
}

// sixVersions fails unless a stream of pay shows the steps from 1 to 6.
func (m *migration) sixVersions(stream *mongo.ChangeStream) error {
	var steps []int32
	for !slices.Contains(steps, 6) && stream.Next(m.Context()) {
		for _, path := range [][]string{{"fullDocument", "step"}, {"updateDescription", "updatedFields", "step"}} {
			if step, ok := stream.Current.Lookup(path...).Int32OK(); ok {
				steps = append(steps, step)
			}
		}
	}
	if !slices.Equal(steps, []int32{1, 2, 3, 4, 5, 6}) {
		return fmt.Errorf("the target had only the versions %v", steps)
	}
	return nil
}

func TestValidatorOfADryRunCostsNoVersion(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]mongotest.Options{"replica set": {}, "sharded": {Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := migrateStates(t, options)
			m.ok(m.widenAfterADryRun())
			m.cutover()
			m.wantInvalid("state")(m.app.Collection("pay").InsertOne(t.Context(), bson.M{"_id": 2, "state": "lost"}))
		})
	}
}

// The target still has the rule when replay brings the rows, since no log shows that it has changed.
func TestUniqueIndexThatHasJustBeenRelaxedCostsNoVersion(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"replica set": 0, "sharded": 2} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{mongo: mongotest.Options{Shards: shards}, file: "mapping: {pay: {every_version: true}, fee: {every_version: true}}\naccept_lost: [pay.large_values, fee.large_values]", schema: `
				CREATE TABLE fee (id int PRIMARY KEY, ref text); CREATE UNIQUE INDEX ON fee (ref) WHERE ref IN ('taken', 'free');
				CREATE TABLE pay (id int PRIMARY KEY, ref text, step int); CREATE UNIQUE INDEX once ON pay (ref); INSERT INTO pay VALUES (0, 'a', 0)`})
			for i, relax := range []string{"DROP INDEX once; CREATE UNIQUE INDEX once ON pay (ref, step)", "DROP INDEX once"} {
				m.awaitSchema()
				stream, err := m.admin.Collection("pay").Watch(t.Context(), bson.A{})
				m.ok(err)
				// The first row breaks the first rule, and the second breaks the second at its last step.
				writes := fmt.Sprintf("; INSERT INTO pay VALUES (%d, 'a', 1)", i+1) + strings.Repeat(fmt.Sprintf("; UPDATE pay SET step = step + 1 WHERE id = %d", i+1), 5)
				m.sql(relax + writes)
				m.awaitDocuments(int64(i+1), "pay", bson.M{"step": 6})
				m.ok(errors.Join(m.sixVersions(stream), stream.Close(t.Context())))
			}
			// A row that is refused under a rule which stands holds up no other.
			m.did(m.admin.Collection("fee").InsertOne(t.Context(), bson.M{"_id": 1, "ref": "taken"}))
			m.sql("INSERT INTO fee VALUES (2, 'taken'), (3, 'free')")
			m.awaitDocuments(1, "fee", bson.M{"_id": 3})
		})
	}
}

func TestUniqueIndexThatIsDroppedAndMadeAgainCostsNoVersion(t *testing.T) {
	const rule = "CREATE UNIQUE INDEX once ON pay (ref);"
	m := migrate(t, setup{file: "mapping: {pay: {every_version: true}}\naccept_lost: [pay.large_values]",
		schema: "CREATE TABLE pay (id int PRIMARY KEY, ref text, step int); INSERT INTO pay VALUES (0, 'a', 0);" + rule})
	for id, lags := range []bool{false, true} {
		m.cli.Ready()
		stream, err := m.admin.Collection("pay").Watch(t.Context(), bson.A{})
		m.ok(err)
		if keys := m.indexKeys("pay"); !slices.Contains(keys, "ref unique") {
			t.Fatalf("the indexes are on %q", keys)
		}
		if lags {
			m.killWorkers()
		}
		m.sql(fmt.Sprintf("DROP INDEX once; INSERT INTO pay VALUES (%d, 'a', 1);", id+1) + strings.Repeat("UPDATE pay SET step = step + 1 WHERE ref = 'a' AND id > 0;", 4) +
			"UPDATE pay SET step = 6, ref = id WHERE ref = 'a' AND id > 0;" + rule)
		if lags {
			clitest.Eventually(t, "the index to be dropped", func() bool { return !slices.Contains(m.indexKeys("pay"), "ref unique") })
			time.Sleep(2 * time.Second) // in which it must not be built again
			m.startWorkers()
		}
		m.awaitDocuments(int64(id+1), "pay", bson.M{"step": 6})
		m.ok(errors.Join(m.sixVersions(stream), stream.Close(t.Context())))
		m.awaitUniqueIndex("pay")
	}
	m.awaitSchema()
	m.cutover()
	m.asAdmin("REINDEX INDEX CONCURRENTLY once") // a live target keeps its own
	clitest.Eventually(t, "the change to be followed", func() bool {
		return strings.Count(fmt.Sprint(m.cli.Status().History), `indexes of table "pay"`) == 3
	})
	m.wantDuplicate("pay", bson.M{"_id": 9, "ref": "a"})
	m.wantSettled()
	m.rollback()
}

// The last release began migrations without that right.
func TestValidatorThatReplayMayNotBypassCostsNoVersion(t *testing.T) {
	m := migrateStates(t, mongotest.Options{})
	m.revokeBypass()
	m.cli.Must("waive", "no_bypass")
	m.ok(m.widenAfterADryRun())
}

func TestCutoverWaitsForTheRightThatKeepsANullOutOfADomain(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE DOMAIN given AS int NOT NULL; CREATE TABLE pay (id int PRIMARY KEY, amount given)"})
	m.revokeBypass()
	m.awaitBlocker("waive no_bypass")
	m.cli.Refused("bypassDocumentValidation", "cutover")
	m.changeBypass("grantPrivilegesToRole")
	m.cli.Ready()
	m.cli.Must("cutover", "--dry-run")
	m.sql("INSERT INTO pay VALUES (1, (SELECT amount FROM pay WHERE false))")
	m.awaitDocuments(1, "pay", bson.M{"_id": 1})
	m.cutover()
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 2, ""))
	if _, err := m.app.Collection("pay").InsertOne(t.Context(), bson.M{"_id": 2}); err == nil {
		t.Error("a driver's null was taken")
	}
}

func (m *migration) revokeBypass() { m.changeBypass("revokePrivilegesFromRole") }

func (m *migration) changeBypass(command string) {
	right := bson.M{"resource": bson.M{"db": m.target.Name, "collection": ""}, "actions": bson.A{"bypassDocumentValidation"}}
	change := bson.D{{Key: command, Value: "tidemark_" + m.target.Name}, {Key: "privileges", Value: bson.A{right}}}
	m.ok(m.admin.Client().Database("admin").RunCommand(m.Context(), change).Err())
}
