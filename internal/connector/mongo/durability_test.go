package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func (f *fixture) setDefaultConcern(concern bson.D) {
	f.Helper()
	f.ok(f.cluster.Admin.Database("admin").RunCommand(f.ctx, store.Doc("setDefaultRWConcern", 1, "defaultWriteConcern", concern)).Err())
}

func (f *fixture) journalMajorities(on bool) {
	f.Helper()
	f.reconfigure(f.cluster.Sets[0], func(config bson.M) { config["writeConcernMajorityJournalDefault"] = on })
}

func TestWritesOutlastAKillWhereAMajorityIsNotJournaledByDefault(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Args: []string{"--journalCommitInterval", "500"}})
	f := newFixture(t, c).copying().copied()
	f.journalMajorities(false)
	crash := func() {
		c.Sets[0].Members[0].Kill()
		f.ok(c.Sets[0].Members[0].Start(f.ctx))
		f.okay(c.Sets[0].Primary(f.ctx))
		f.side = f.open()
	}
	var rows []record.Row
	for id := range int64(3) {
		rows = append(rows, account(id, 1, "kept"))
		f.ok(f.apply(f.put(rows[id])))
	}
	crash()
	f.wantRows(rows...)

	for id := range 3 {
		f.okay(store.Durably(f.ctx, f.side.DB, store.Doc("insert", "notes", "documents", bson.A{store.Doc("_id", id)})))
	}
	crash()
	notes, err := f.side.DB.Collection("notes").CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && notes == 3, "%d of 3 commands outlasted the kill: %v", notes, err)
}

func TestDefaultsThatLoseADriversWritesBlockAStartAndACutoverButNoRollback(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{})
	unstarted, standby, live := newFixture(t, c), newFixture(t, c).copying().copied(), newFixture(t, c).live()
	for cause, set := range map[string]func(){
		"default write concern is w: 1":      func() { live.setDefaultConcern(store.Doc("w", 1)) },
		"writeConcernMajorityJournalDefault": func() { live.journalMajorities(false) },
	} {
		set()
		unstarted.wantRefused(func(*side.Config) {}, cause)
		standby.wantText(standby.side.Rehearse(standby.ctx), cause)
		live.ok(live.side.Rehearse(live.ctx))
		live.setDefaultConcern(store.Doc("w", "majority"))
		live.journalMajorities(true)
		standby.ok(standby.side.Rehearse(standby.ctx))
	}
}

func TestSetWithAnArbiterHasToShowThatItsDefaultIsAMajority(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25})
	f := newFixture(t, c).copying().copied()
	mayRead := func(verb string) {
		f.ok(c.Admin.Database("admin").RunCommand(f.ctx, store.Doc(verb, "tidemark_"+f.database.Name,
			"privileges", bson.A{store.Doc("resource", store.Doc("cluster", true), "actions", bson.A{"getDefaultRWConcern"})})).Err())
	}
	mayRead("revokePrivilegesFromRole")
	f.ok(f.side.Rehearse(f.ctx))
	f.setDefaultConcern(store.Doc("w", "majority"))
	arbiter := f.makeLastAnArbiter(c.Sets[0])
	f.wantText(f.side.Rehearse(f.ctx), "has the arbiter "+arbiter, "getDefaultRWConcern")
	mayRead("grantPrivilegesToRole")
	f.ok(f.side.Rehearse(f.ctx))
}
