package mongo

import (
	"context"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestNothingFromBeforeASwitchGetsPastIt(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"RestoredOpening":         restoredOpeningIsDropped,
		"EarlierReleasesOpening":  revokedStandInHoldsAfterAnUpgrade,
		"SnapshotOfTheStandby":    sealEndsOlderSnapshots,
		"SnapshotThatTakesTicket": ticketRefusesAnOlderSnapshot,
	})
}

const readWriteStandIn = "tidemark_fence.for.readWrite"

func restoredOpeningIsDropped(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).live()
	entrances := f.entrances()
	openings := slices.DeleteFunc(f.fenceRoles(), func(name string) bool { return name == readWriteStandIn || strings.Contains(name, ".witness.") })
	f.keep()
	f.wantAccess("live", entrances, access.Write)
	f.rolledBack()
	for _, name := range append(openings, "tidemark_fence.earlier.9.2.A") {
		f.run(f.admin, "createRole", name, "roles", bson.A{"readWrite"}, "privileges", bson.A{})
		f.run(f.admin, "grantRolesToRole", readWriteStandIn, "roles", bson.A{name})
		f.keep()
		f.wantAccess("after "+name+" came back", entrances, access.None)
	}
	f.moveFence(side.Sealed, side.Live)
	f.keep()
	f.wantAccess("live again", entrances, access.Write)
}

func revokedStandInHoldsAfterAnUpgrade(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).live()
	f.fenceAsReleased()
	f.keep()
	f.wantAccess("upgraded", f.entrances(), access.Write)
	f.run(f.admin, "revokeRolesFromUser", mongotest.AppUser, "roles", bson.A{readWriteStandIn})
	f.keep()
	f.wantReads("after its stand-in was revoked", f.entrances(), "accounts", false)
}

func sealEndsOlderSnapshots(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).copying().copied()
	other := withAudit(newFixture(t, c))
	commitElsewhere := other.inserted(other.entrances()[0], "audit", 1)
	db := f.entrances()[0]
	older := f.begin(db)
	f.okay(db.Collection("audit").CountDocuments(older, store.Doc()))
	f.ok(f.apply(f.put(account(1, 100, "paid"))))
	f.moveFence(side.Sealed, side.Live)
	found, err := db.Collection("accounts").CountDocuments(older, store.Doc())
	f.require(session.Aborted(err), "a transaction from before the cutover found %d rows (%v), want a transient error", found, err)
	f.ok(commitElsewhere())
}

// A snapshot session must begin on a collection that its user may read.
func TestSnapshotSessionFromBeforeALaterWavesCutoverMissesNoWrite(t *testing.T) {
	t.Parallel()
	f, earlier := laterWave(t, mongotest.Options{})
	for user, own := range map[string]string{mongotest.AppUser: "only_accounts", "auditor": "only_audit"} {
		f.run(f.admin, "grantRolesToUser", user, "roles", bson.A{"read"})
		risks, err := f.side.Risks(f.ctx)
		f.require(err == nil && len(risks) == 1 && strings.Contains(risks[0].Text, user+"@"), "with %s and read, the risks are %v (%v)", own, risks, err)
		f.run(f.admin, "revokeRolesFromUser", user, "roles", bson.A{"read"})
	}
	f.copying().copied()
	sessions := map[*mongo.Database]context.Context{}
	for _, db := range []*mongo.Database{earlier, f.entrances()[0]} {
		report, err := db.Client().StartSession(options.Session().SetSnapshot(true))
		f.ok(err)
		defer report.EndSession(f.ctx)
		sessions[db] = mongo.NewSessionContext(f.ctx, report)
		_, err = db.Collection("audit").CountDocuments(sessions[db], store.Doc())
		f.require(db == earlier && err == nil || db != earlier && store.HasCode(err, store.CodeUnauthorized), "a session's first read gave %v", err)
	}
	f.ok(f.apply(f.put(account(1, 100, "paid"))))
	f.moveFence(side.Sealed, side.Live)
	for db, older := range sessions {
		found, err := db.Collection("accounts").CountDocuments(older, store.Doc())
		f.require(db == earlier && store.HasCode(err, store.CodeUnauthorized) || db != earlier && found == 1, "a session from before the cutover found %d rows (%v)", found, err)
	}
}

// A quiet router takes such a snapshot even for a transaction that begins after the rollback.
func ticketRefusesAnOlderSnapshot(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	f.config.GatewayFence = true
	f.side = f.open()
	db := f.live().entrances()[0]
	older, control := f.begin(db), db.Collection("_tidemark")
	f.ok(control.FindOne(older, store.Doc("_id", store.StateID, "step", side.Live)).Err())
	f.rolledBack()
	_, err := control.UpdateByID(older, f.config.Migration+"/guard/ticket/7", store.Doc("$inc", store.Doc("touched", 1)))
	f.require(session.Aborted(err), "the ticket gave %v, want a transient error", err)
}
