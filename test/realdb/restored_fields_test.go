package realdb

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// Enough rows for every shard to have some.
const sevens = 20

func migrateSevens(t *testing.T, shards int) *migration {
	t.Helper()
	schema := fmt.Sprintf("CREATE TABLE acct (id bigint PRIMARY KEY, a int); INSERT INTO acct SELECT generate_series(1, %d), 7", sevens)
	return migrate(t, setup{schema: schema, mongo: mongotest.Options{Shards: shards}})
}

// restoreLiveTarget puts a backup back that lacks a confirmed write.
func (m *migration) restoreLiveTarget(putBack func()) {
	m.Helper()
	m.did(m.app.Collection("acct").UpdateMany(m.Context(), bson.M{}, bson.M{"$set": bson.M{"b": 8}}))
	m.awaitTrue("(SELECT every(b = 8) FROM acct)")
	putBack()
	m.awaitBlocker(liveLoss)
}

// mend changes documents as the target's administrator.
func (m *migration) mend(filter, update any) {
	m.Helper()
	m.did(m.admin.Collection("acct").UpdateMany(m.Context(), filter, update, options.UpdateMany().SetBypassDocumentValidation(true)))
}

func (m *migration) renameAndUseTheNameAgain() {
	m.Helper()
	m.sql("ALTER TABLE acct RENAME a TO b")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 7})
	m.sql("ALTER TABLE acct ADD a int DEFAULT 1")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 7, "a": 1})
	m.cli.Ready()
}

func TestRestoreToBeforeARenameIsEditedThoughTheTableWasCopiedSince(t *testing.T) {
	m := migrateSevens(t, 0)
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("ALTER TABLE acct RENAME a TO remark")
	m.awaitDocuments(sevens, "acct", bson.M{"remark": 7})
	m.sql("ALTER TABLE acct RENAME remark TO b; ALTER TABLE acct ADD u uuid DEFAULT gen_random_uuid()")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 7, "u": bson.M{"$exists": true}})
	m.cutover()
	m.restoreLiveTarget(putBack)
	m.cli.Refused(`column "u" was added`, "recopy", "--accept-loss", "target")
	m.cli.Must("recopy", "--accept-loss", "target", "--as-stored")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 7})
	m.rollback()
	m.wantRows("SELECT DISTINCT b FROM acct", "(7)")
}

func TestRestoreToBeforeAFieldWentToAnotherColumnIsRefused(t *testing.T) {
	m := migrateSevens(t, 0)
	m.mendRestoreToBeforeReuse(m.mongo.Sets[0], func(putBack func()) {
		m.onControlNodes((*local.Node).Kill)
		putBack()
		// The backup is open, and a driver finds nothing in the new column's field.
		if err := m.app.Collection("acct").FindOne(t.Context(), bson.M{"a": 7, "a2": absent}).Err(); err != nil {
			t.Fatalf("the backup does not serve its own fields alone: %v", err)
		}
		m.onControlNodes((*local.Node).Start)
		clitest.Eventually(t, "a leader", func() bool { _, code := m.cli.Run("status"); return code == 0 })
	})
}

func TestOneShardFromBeforeAFieldWentToAnotherColumnIsRefused(t *testing.T) {
	m := migrateSevens(t, 2)
	m.mendRestoreToBeforeReuse(m.awayShard(), func(putBack func()) { putBack() })
}

// mendRestoreToBeforeReuse puts back a backup from an earlier cutover, in which field a has the values of column b, and takes the way on.
// The column that has had the name a since has had to take another field.
func (m *migration) mendRestoreToBeforeReuse(set *mongotest.ReplicaSet, restore func(putBack func())) {
	const unauthorized = 13
	m.cutover()
	putBack := m.keepMongo(set)
	m.rollback()
	m.sql("ALTER TABLE acct RENAME a TO b")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 7})
	m.sql("ALTER TABLE acct ADD a int DEFAULT 1")
	m.awaitBlocker("--field acct.a=FIELD")
	m.cli.Refused("--field acct.a=FIELD", "recopy", "acct", "--reuse-fields")
	m.cli.Must("recopy", "acct", "--field", "acct.a=a2")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 7, "a2": 1})
	m.cutover()
	m.restoreLiveTarget(func() { restore(putBack) })
	m.cli.Refused(`column "a" was added`, "recopy", "--accept-loss", "target")
	clitest.Eventually(m, "the target to be closed", func() bool {
		failure, ok := errors.AsType[mongo.ServerError](m.app.Collection("acct").FindOne(m.Context(), bson.M{}).Err())
		return ok && failure.HasErrorCode(unauthorized)
	})
	m.wantTargetClosed(m.app)
	m.expectReply(`"switching"`, getAccount)
	m.mend(bson.M{"a2": nil}, bson.M{"$set": bson.M{"a2": 1}})
	m.cli.Must("recopy", "--accept-loss", "target", "--as-stored")
	m.cli.Ready()
	for _, by := range []int{1, -1} { // Every shard has today's validator.
		m.did(m.app.Collection("acct").UpdateMany(m.Context(), bson.M{}, bson.M{"$inc": bson.M{"b": by}}))
	}
	m.set("acct", 1, bson.M{"b": 9})
	m.awaitReply(`"b":9`, getAccount)
	m.rollback()
	m.wantRows("SELECT min(b), max(b), count(b), every(a = 1) FROM acct", "(7,9,20,t)")
}

func TestNoFieldPassesToAnotherColumnOnceTheTargetHasBeenLive(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, b int, x int, y int); INSERT INTO acct VALUES (1, 7, 5, 6)"})
	m.cutover()
	m.asAdmin("ALTER TABLE acct DROP x, ADD x int")
	m.awaitHalt("acct")
	m.cli.Refused("--field TABLE.COLUMN=FIELD", "recopy", "acct")
	for flag, words := range map[string]string{"acct.x=b": `has the field "b" already`, "acct.x=x.y": "letters and digits", "acct.b=c": `["acct.b"] are not`} {
		m.cli.Refused(words, "recopy", "acct", "--field", flag)
	}
	m.cli.Must("recopy", "acct", "--field", "acct.x=x2")
	m.awaitSchema()
	m.insert("acct", bson.M{"_id": 2, "x2": 9})
	m.rollback()
	m.wantRows("SELECT id, x FROM acct ORDER BY id", "(1,) (2,9)")

	m.sql("ALTER TABLE acct RENAME y TO z") // A column may go back to a field of its own.
	m.awaitDocuments(1, "acct", bson.M{"z": 6})
	m.sql("ALTER TABLE acct RENAME z TO y")
	m.awaitDocuments(1, "acct", bson.M{"y": 6})
	m.cutover()
	m.asAdmin("ALTER TABLE acct ADD z int")
	m.awaitBlocker("--field acct.z=FIELD")
	m.cli.Refused("--field acct.z=FIELD", "recopy", "acct", "--field", "acct.z=z")
	m.cli.Must("recopy", "acct", "--field", "acct.z=z2")
	m.awaitSchema()
	m.set("acct", 2, bson.M{"x2": 10, "z2": 11})
	m.rollback()
	m.wantRows("SELECT x, z FROM acct WHERE id = 2", "(10,11)")
}

func TestRestoreToAfterAFieldWentToAnotherColumnIsTaken(t *testing.T) {
	m := migrateSevens(t, 0)
	m.renameAndUseTheNameAgain()
	m.sql("ALTER TABLE acct ALTER a TYPE bigint USING a * 2") // only a sweep follows this
	m.awaitDocuments(sevens, "acct", bson.M{"a": 2})
	m.cli.Ready()
	ofStandby := m.keepMongo(m.mongo.Sets[0])
	m.cutover()
	m.restoreLiveTarget(ofStandby)
	m.recopyAsItIs()
	m.cli.Ready()
	ofEarlierCutover := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.cutover()
	m.restoreLiveTarget(ofEarlierCutover)
	m.cli.Refused(liveLoss, "rollback")
	m.set("acct", 1, bson.M{"b": 9}) // it stays open
	m.recopyAsItIs()
	m.rollback()
	m.wantRows("SELECT DISTINCT b, a FROM acct ORDER BY b", "(7,2) (9,2)")
}

func TestRestoreToBeforeFieldsChangedHandsAtOnceKeepsEachColumnsValues(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, a int, b int, x int, y int); INSERT INTO acct VALUES (1, 7, -1, 5, 6)"})
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("ALTER TABLE acct DROP b; ALTER TABLE acct RENAME a TO b; ALTER TABLE acct RENAME y TO z; ALTER TABLE acct RENAME x TO y")
	m.awaitDocuments(1, "acct", bson.M{"b": 7, "y": 5, "z": 6})
	m.cutover()
	m.restoreLiveTarget(putBack)
	for _, words := range []string{`field "b" was removed`, `field "y" was renamed to "z"`} {
		m.cli.Refused(words, "recopy", "--accept-loss", "target")
	}
	m.mend(bson.M{}, bson.M{"$unset": bson.M{"b": ""}, "$rename": bson.M{"y": "z"}})
	m.cli.Must("recopy", "--accept-loss", "target", "--reuse-fields")
	m.rollback()
	m.wantRows("TABLE acct", "(1,7,5,6)")
}

func TestRestoreToBeforeValuesWereConvertedOrFilledIsRefused(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE acct (id bigint PRIMARY KEY, b int, amt bigint, wide int); INSERT INTO acct VALUES (1, 7, 150, 2)`})
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("ALTER TABLE acct ALTER amt TYPE numeric(12, 2) USING amt / 100.0")
	m.awaitHalt("acct")
	m.cli.Must("recopy", "acct")
	m.cli.Ready()
	m.sql("ALTER TABLE acct ADD lim int NOT NULL DEFAULT 100, ADD note text; ALTER TABLE acct ALTER lim DROP DEFAULT")
	m.awaitDocuments(1, "acct", bson.M{"lim": 100})
	m.cli.Ready()
	m.sql("ALTER TABLE acct ALTER wide TYPE bigint USING wide * 10")
	m.awaitDocuments(1, "acct", bson.M{"wide": 20})
	m.cutover()
	m.restoreLiveTarget(putBack)
	refusal, code := m.cli.Run("recopy", "--accept-loss", "target", "--reuse-fields")
	for column, named := range map[string]bool{"amt": true, "lim": true, "wide": true, "b": false, "note": false} {
		if code == 0 || strings.Contains(refusal, fmt.Sprintf("column %q", column)) != named {
			t.Fatalf("want column %s named: %t, and recopy exits %d with %s", column, named, code, refusal)
		}
	}
	m.mend(bson.M{}, bson.A{bson.M{"$set": bson.M{"amt": bson.M{"$divide": bson.A{bson.M{"$toDecimal": "$amt"}, 100}}, "lim": 100, "wide": 20}}})
	m.cli.Must("recopy", "--accept-loss", "target", "--as-stored")
	m.rollback()
	m.wantRows("TABLE acct", "(1,7,1.50,20,100,)")
}

func TestRestoreToBeforeALiveTargetsFieldWasUsedAgainIsRefused(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, b int, x int); INSERT INTO acct VALUES (1, 7, 5)"})
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.asAdmin("ALTER TABLE acct DROP x, ADD x int")
	m.awaitHalt("acct")
	unset := bson.M{"$unset": bson.M{"x": ""}}
	m.mend(bson.M{}, unset)
	m.cli.Must("recopy", "acct", "--reuse-fields")
	m.cli.Ready()
	m.restoreLiveTarget(putBack)
	m.cli.Refused(`field "x" was removed`, "recopy", "--accept-loss", "target")
	m.mend(bson.M{}, unset)
	m.cli.Must("recopy", "--accept-loss", "target", "--reuse-fields")
	m.rollback()
	m.wantRows("TABLE acct", "(1,7,)")
}

func TestRestoreToBeforeALiveTargetWasConvertedIsRefused(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, b int, amount int); INSERT INTO acct VALUES (1, 7, 150)"})
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.asAdmin("ALTER TABLE acct ALTER amount TYPE bigint USING amount * 100")
	m.awaitBlocker("drift")
	toCents := bson.M{"$mul": bson.M{"amount": 100}}
	m.mend(bson.M{}, toCents)
	m.cli.Must("recopy", "acct")
	m.cli.Ready()
	m.restoreLiveTarget(putBack)
	m.cli.Refused(`column "amount" got another type`, "recopy", "--accept-loss", "target")
	m.mend(bson.M{}, toCents)
	m.cli.Must("recopy", "--accept-loss", "target", "--as-stored")
	m.rollback()
	m.wantRows("TABLE acct", "(1,7,15000)")
}

func TestRefusalOfAConvertedColumnNamesItsFormerField(t *testing.T) {
	m := migrateSevens(t, 0)
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("ALTER TABLE acct RENAME a TO b")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 7})
	m.sql("ALTER TABLE acct ALTER b TYPE bigint USING b * 100")
	m.awaitDocuments(sevens, "acct", bson.M{"b": 700})
	m.cutover()
	m.restoreLiveTarget(putBack)
	m.cli.Refused(`field "a" was renamed to "b"`, "recopy", "--accept-loss", "target")
	m.mend(bson.M{}, bson.M{"$mul": bson.M{"a": 100}})
	m.cli.Must("recopy", "--accept-loss", "target", "--as-stored")
	m.rollback()
	m.wantRows("SELECT DISTINCT b FROM acct", "(700)")
}

func TestRestoreToAfterAWideningIsTakenThoughAnIndexFollowed(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, b int); INSERT INTO acct VALUES (1, 7)"})
	m.sql("ALTER TABLE acct ALTER b TYPE bigint USING b * 2")
	m.awaitDocuments(1, "acct", bson.M{"b": 14})
	m.cli.Ready()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("CREATE INDEX ON acct (b)")
	clitest.Eventually(t, "the index", func() bool {
		indexes, err := m.admin.Collection("acct").Indexes().ListSpecifications(t.Context())
		return err == nil && len(indexes) > 1
	})
	m.cutover()
	m.restoreLiveTarget(putBack)
	m.cli.Must("recopy", "--accept-loss", "target")
	m.rollback()
	m.wantRows("TABLE acct", "(1,14)")
}

func TestRestoreToTheMiddleOfAConversionIsRefused(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, b int); INSERT INTO acct VALUES (1, 7); CREATE TABLE fee (id int PRIMARY KEY)"})
	// The sweep waits for this statement once the lanes have its generation, and before it mends anything.
	holder, writer := m.pg.Connect(t, pgtest.Admin), m.pg.Connect(t, pgtest.Admin)
	m.did(holder.Exec(t.Context(), "SELECT pg_advisory_lock(1)"))
	written := make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), "INSERT INTO fee SELECT 1 FROM pg_advisory_lock(1)")
		written <- err
	}()
	m.awaitTrue("EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
	m.sql("ALTER TABLE acct ALTER b TYPE bigint USING b * 2")
	m.awaitTrue(`EXISTS (SELECT FROM pg_stat_activity sweep, pg_stat_activity held WHERE held.wait_event = 'advisory' AND sweep.query_start > held.query_start
		AND sweep.pid <> pg_backend_pid() AND sweep.query LIKE '%SELECT l.virtualtransaction%RowExclusiveLock%')`)
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.wantDocuments(1, "acct", bson.M{"b": 7})
	m.did(holder.Exec(t.Context(), "SELECT pg_advisory_unlock(1)"))
	m.ok(<-written)
	m.cutover()
	m.restoreLiveTarget(putBack)
	m.cli.Refused(`column "b" got another type`, "recopy", "--accept-loss", "target")
}
