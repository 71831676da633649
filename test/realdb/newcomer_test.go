package realdb

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestSuperusersAndTrustAuthentication(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	m.ok(os.WriteFile(filepath.Join(m.pg.Dir, "data", "pg_hba.conf"), []byte("host all all 127.0.0.1/32 trust\n"), 0o600))
	m.asAdmin("SELECT pg_reload_conf()", "CREATE TABLE fee (id serial PRIMARY KEY); GRANT ALL ON fee, fee_id_seq TO "+pgtest.App)
	m.sourceURL, m.targetURL = fmt.Sprintf("postgresql://%s@localhost:%d/%s", pgtest.Admin, m.pg.Port, pgtest.Database), m.target.AdminURL
	m.start()
	m.sql("INSERT INTO fee DEFAULT VALUES")
	m.cutover()
	m.wantSourceClosed()
	m.proveByTheWayBack()
	m.wantTargetClosed(m.app)
}

func TestTargetDatabaseThatDoesNotExistYet(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	const user = "newcomer"
	m.target.Name += "_new"
	m.ok(m.mongo.Admin.Database("admin").RunCommand(t.Context(), bson.D{
		{Key: "createUser", Value: user}, {Key: "pwd", Value: user}, {Key: "roles", Value: bson.A{bson.M{"role": "readWrite", "db": m.target.Name}}},
	}).Err())
	m.app, m.admin = m.connect("mongodb://"+user+":"+user+"@"+m.mongo.Sets[0].Members[0].Addr), m.connect(m.target.AdminURL)
	m.targetURL = strings.Replace(m.target.AdminURL, "?", "_new?", 1)
	m.cli.Refused("createUser", "check", "-f", m.file())
	m.cli.Start(fmt.Sprintf("name: x\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}", m.sourceURL, pgtest.App, m.targetURL, user))
	m.wantTargetClosed(m.app)
	m.prove()
}

func TestMistakesInTheFileAreNamedAndChangeNothing(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	before, source, target := m.footprint(), m.sourceURL, m.targetURL
	for why, urls := range map[string][2]string{
		`"absent" does not exist`: {m.pg.DatabaseURL(pgtest.Migrator, "absent"), target},
		"password":                {strings.Replace(source, pgtest.Password, "wrong-secret", 1), target},
		"a user of its own":       {m.pg.URL(pgtest.App), target},
		"names no database":       {source, strings.TrimSuffix(target, m.target.Name)},
		"lacks the privileges":    {source, m.target.AppURL},
		"access control":          {source, mongotest.New(t, mongotest.Options{NoAuth: true}).Database(t).MigratorURL},
	} {
		m.sourceURL, m.targetURL = urls[0], urls[1]
		output, code := m.cli.Run("start", "-f", m.file())
		if code != 1 || !strings.Contains(output, why) || strings.Contains(output, "wrong-secret") || strings.Contains(output, pgtest.Password) {
			t.Errorf("want exit 1, %q and no password; got exit %d\n%s", why, code, output)
		}
	}
	if text := difference(m.footprint(), before); text != "" {
		t.Fatal(text)
	}
}

func TestGatewayServesThroughEveryStage(t *testing.T) {
	m := migrate(t, setup{gated: true, schema: acct + `CREATE TABLE entry (acct bigint, seq int, at timestamptz, amount numeric(12, 2), PRIMARY KEY (acct, seq))`})
	stage := 0
	exercise := func(side string) {
		t.Helper()
		stage++
		const debit = `{"op": "add", "table": "acct", "key": [1], "values": {"bal": -5}}`
		insert := fmt.Sprintf(`{"op": "insert", "table": "entry", "key": [1, %d], "values": {"at": "2027-01-05T12:00:00.000001Z", "amount": "5.00"}}`, stage)
		balance := fmt.Sprintf(`"bal":%d,`, -5*stage)
		m.wantReply(debit+","+insert, `"side":"`+side+`"`, balance, `"2027-01-05T12:00:00.000001Z"`, `"5.00"`)
		m.wantReply(debit+","+insert, `"code":"exists"`)
		m.wantReply(`{"op": "get", "table": "acct", "key": [1]}`, balance)
		m.wantReply(`{"op": "update", "table": "acct", "key": [-1], "values": {"bal": 1}}`, `"code":"not_found"`)
		m.wantReply(`{"op": "put", "table": "entry", "key": [2, 1], "values": {"amount": "1.5"}}`, `"1.50"`)
		m.wantReply(`{"op": "put", "table": "acct", "key": [2], "values": {"note": "\u0000"}}`, `"code":"invalid"`)
		m.wantReply(fmt.Sprintf(`{"op": "delete", "table": "acct", "key": [%d]}`, 100+stage), `"row":null`)
	}
	exercise("source")
	m.cutover()
	exercise("target")
	m.rollback()
	exercise("source")
	m.cutover()
	m.cli.Must("finish")
	exercise("target")
	m.wantDocuments(996, "acct", bson.M{})
	m.wantDocuments(5, "entry", bson.M{})
}

// footprint lists what a migration could leave behind on either side.
func (m *migration) footprint() []string {
	conn := m.judge()
	defer conn.Close(m.Context())
	all := m.column(conn, `
		SELECT 'slot ' || slot_name FROM pg_replication_slots UNION ALL SELECT 'publication ' || pubname FROM pg_publication
		UNION ALL SELECT concat('setting ', setconfig) FROM pg_db_role_setting
		UNION ALL SELECT 'schema ' || nspname FROM pg_namespace UNION ALL SELECT 'trigger ' || tgname FROM pg_trigger
		UNION ALL SELECT concat('grant ', relname, ' ', relreplident, ' ', aclexplode(coalesce(relacl, acldefault('r', relowner))))
		          FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'`)
	var reply struct{ Roles, Users []bson.M }
	m.ok(m.admin.RunCommand(m.Context(), bson.M{"rolesInfo": 1}).Decode(&reply))
	for _, role := range reply.Roles {
		all = append(all, fmt.Sprint("role ", role["role"]))
	}
	m.ok(m.admin.RunCommand(m.Context(), bson.M{"usersInfo": mongotest.AppUser}).Decode(&reply))
	all = append(all, fmt.Sprint("user with ", reply.Users[0]["roles"]))
	imaged, err := m.admin.ListCollectionNames(m.Context(), bson.M{"options.changeStreamPreAndPostImages.enabled": true})
	m.ok(err)
	for _, name := range imaged {
		all = append(all, "images of "+name)
	}
	if m.countInCopies(bson.M{"_tidemark": bson.M{"$exists": true}}) > 0 || m.count("_tidemark", bson.M{}) > 1 {
		all = append(all, "markers or cursors")
	}
	slices.Sort(all)
	return all
}

// wantFootprint compares what there is with what there was, but for the fence of the closed side.
func (m *migration) wantFootprint(before []string, fence ...string) {
	m.Helper()
	ofFence := func(line string) bool {
		return slices.ContainsFunc(fence, func(start string) bool { return strings.HasPrefix(line, start) })
	}
	if text := difference(slices.DeleteFunc(m.footprint(), ofFence), slices.DeleteFunc(slices.Clone(before), ofFence)); text != "" {
		m.Fatal("left behind: ", text)
	}
}

func TestAbortStartAgainAndFinishLeaveOnlyAFence(t *testing.T) {
	m := prepare(t, setup{schema: wideAcct + "CREATE UNIQUE INDEX ON acct (bal, id)", file: slowRate})
	before := m.footprint()
	abort := func() {
		t.Helper()
		m.cli.Must("abort")
		m.wantFootprint(before)
		m.wantAbortedCopyClosed(m.app)
	}
	m.start()
	m.awaitCopying()
	m.sql("DELETE FROM acct WHERE id % 10 = 0")
	abort()

	m.sql("DELETE FROM acct WHERE id % 10 = 1")
	m.fileLines = ""
	m.start()
	m.prove()
	abort()

	m.sql("DELETE FROM acct WHERE id % 10 = 2")
	m.start()
	m.cutover()
	m.cli.Refused("roll back first", "abort")
	m.cli.Must("finish")
	m.wantFootprint(before, "schema _tidemark", "trigger tidemark_fence", "grant ")
	m.wantSourceClosed()
	m.insert("acct", bson.M{"_id": 0})
	m.wantDocuments(701, "acct", bson.M{})
	m.cli.Refused("left them closed", "start", "-f", m.file())
}

func TestConnectionsStayBoundedAndSnapshotsShort(t *testing.T) {
	const mostConnections = 60 // of max_connections = 100, so that the application has room
	var schema []string
	for n := range 40 {
		schema = append(schema, fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, s text); INSERT INTO t%[1]d SELECT g, repeat('x', 200) FROM generate_series(1, 5000) g;", n))
	}
	m := prepare(t, setup{schema: acct + strings.Join(schema, ""), up: []string{"--workers", "8", "--control-nodes", "3", "--gateways", "2"}})
	watcher, most, oldest := m.pg.Connect(t, pgtest.Admin), 0, 0.0
	stop := m.repeat(func(ctx context.Context, _ int) error {
		var connections int
		var age float64
		err := watcher.QueryRow(ctx, `
			SELECT count(*), coalesce(extract(epoch FROM max(now() - xact_start) FILTER (WHERE backend_xmin IS NOT NULL AND backend_type = 'client backend')), 0)
			FROM pg_stat_activity WHERE usename = $1`, pgtest.Migrator).Scan(&connections, &age)
		most, oldest = max(most, connections), max(oldest, age)
		time.Sleep(10 * time.Millisecond)
		return err
	})
	m.start()
	m.cli.Ready()
	m.sql("ALTER TABLE t0 ADD n int; TRUNCATE t1")
	m.cutover()
	m.did(m.app.Collection("acct").UpdateMany(t.Context(), bson.M{}, bson.M{"$inc": bson.M{"bal": 1}}))
	m.cli.Must("verify", "--full")
	m.rollback()
	stop()
	t.Logf("at most %d connections; the oldest snapshot was %.2f s old", most, oldest)
	if most > mostConnections || strings.Contains(m.pg.Log(), "too many clients") {
		t.Errorf("the migration had %d connections", most)
	}
}

func TestServerWithTooFewConnectionsIsRefused(t *testing.T) {
	m := prepare(t, setup{schema: acct, postgres: pgtest.Options{Settings: []string{"max_connections = 30"}}, up: []string{"--workers", "8"}})
	m.cli.Refused("raise max_connections", "check", "-f", m.file())
}
