package realdb

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A round writes 30 MB of pages, which is more than the lanes' queues hold, and has every
// member and every seat take its neighbour's unique value. seat stays whole, on the primary shard.
const roundTables = `
	CREATE TABLE page (id bigint PRIMARY KEY, round bigint, body text);
	INSERT INTO page SELECT g, 0, '' FROM generate_series(0, 2999) g;
	CREATE TABLE member (tenant bigint, id bigint, round bigint, badge bigint, PRIMARY KEY (tenant, id), UNIQUE (tenant, badge));
	INSERT INTO member SELECT g / 20, g % 20, 0, g % 20 FROM generate_series(0, 399) g;
	CREATE TABLE seat (id bigint PRIMARY KEY, round bigint, place bigint UNIQUE);
	INSERT INTO seat SELECT g, 0, g FROM generate_series(0, 39) g;`

func (m *migration) writeRound(round int) {
	m.Helper()
	m.sql(fmt.Sprintf(`
		UPDATE page SET round = %d, body = repeat(md5(random()::text), 320);
		UPDATE member SET badge = badge + 20;
		UPDATE member SET round = %[1]d, badge = (badge + 1) %% 20;
		UPDATE seat SET place = place + 40;
		UPDATE seat SET round = %[1]d, place = (place + 1) %% 40`, round))
}

// homeAndOther returns the database's primary shard, and the other of two.
func (m *migration) homeAndOther() (home, other *mongotest.ReplicaSet) {
	var database struct{ Primary string }
	m.ok(m.mongo.Admin.Database("config").Collection("databases").FindOne(m.Context(), bson.M{"_id": m.admin.Name()}).Decode(&database))
	home, other = m.mongo.Sets[0], m.mongo.Sets[1]
	if other.Name == database.Primary {
		home, other = other, home
	}
	return home, other
}

func (m *migration) shardOf(collection string, filter bson.M) string {
	plan, err := m.admin.RunCommand(m.Context(), bson.D{{Key: "explain", Value: bson.D{{Key: "find", Value: collection}, {Key: "filter", Value: filter}}}}).Raw()
	m.ok(err)
	return plan.Lookup("queryPlanner", "winningPlan", "shards", "0", "shardName").StringValue()
}

// keysOn returns, by collection, a filter for each of some documents that are on a shard.
func (m *migration) keysOn(shard string) map[string][]bson.M {
	m.Helper()
	found := map[string][]bson.M{}
	for collection, field := range map[string]string{"page": "_id", "member": "_id.tenant", "seat": "_id"} {
		for n := range int64(20) {
			if m.shardOf(collection, bson.M{field: n}) == shard {
				found[collection] = append(found[collection], bson.M{field: n})
			}
		}
	}
	if len(found) < 2 {
		m.Fatalf("shard %s has only %v", shard, found)
	}
	return found
}

func TestReplayGoesOnBesideAShardThatIsFrozenOrDead(t *testing.T) {
	m := migrate(t, setup{schema: roundTables, mongo: mongotest.Options{Shards: 2}})
	home, other := m.homeAndOther()
	atHome, onOther, round := m.keysOn(home.Name), m.keysOn(other.Name), 0
	replicate := func(healthy map[string][]bson.M) {
		for range 2 {
			round++
			m.writeRound(round)
			for collection, filters := range healthy {
				for _, filter := range filters {
					m.awaitDocuments(0, collection, bson.M{"$and": bson.A{filter, bson.M{"round": bson.M{"$ne": round}}}})
				}
			}
		}
	}

	m.ok(other.Members[0].Pause())
	replicate(atHome)
	unapplied := strings.Trim(m.text("SELECT pg_current_wal_insert_lsn()"), "()")
	clitest.Eventually(m, "the stall to be named", func() bool {
		return strings.Contains(strings.Join(m.cli.Status().Blockers, "\n"), "replay of stream 0 of the source has made no progress")
	})
	replicate(atHome) // By now the frozen shard's calls have failed.
	m.awaitTrue("bool_and(confirmed_flush_lsn < '" + unapplied + "') FROM pg_replication_slots WHERE NOT temporary")
	m.ok(other.Members[0].Resume())
	m.settle()

	home.Members[0].Kill()
	replicate(onOther)
	m.cli.Must("pause")
	m.awaitTrue("NOT bool_or(active) FROM pg_replication_slots")
	m.cli.Must("resume")
	m.sql("UPDATE page SET round = 0 WHERE id < 20")
	var stood error
	if !retry.Within(5*time.Second, func() bool { return m.count("page", bson.M{"_id": onOther["page"][0]["_id"], "round": 0}) == 1 }) {
		stood = errors.New("the healthy shard has not got the write")
	}
	knownbug.Expect(t, "replay cannot begin while a shard is down", "has not got the write", stood)
	m.ok(home.Members[0].Start(t.Context()))
	m.settle()

	other.Members[0].Kill()
	m.killWorkers()
	m.startWorkers()
	m.writeRound(round + 1)
	m.ok(other.Members[0].Start(t.Context()))
	m.settle()
	m.wantNoneSetAside()
	m.prove()
}
