package realdb

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/mongotx"
	"github.com/tidemark/tidemark/examples/transfers/mongoclaim"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// Values are numbered. One above 0 is never given up, so only one try at it may ever succeed. The first racedRows
// are taken from the start. The tradedValues below 0 pass between the traders, which are rows with ids below 0.
const (
	racedRows    = 12_000
	traders      = 8
	tradedValues = 6
	// The writers all strike at once, this often.
	fightInterval = 100 * time.Millisecond

	racedPayments = `
		INSERT INTO pay SELECT g, 'v' || g, g, g % 7, to_timestamp(g), 'v' || g, 'open', 0 FROM generate_series(1, 12000) g;
		INSERT INTO pay (id, ref) SELECT -g, 'own' || -g FROM generate_series(1, 8) g;`
)

// racedRules has the fields that tell each rule's values apart, and the documents that it is about.
var racedRules = map[string]struct{ value, covered bson.M }{
	"by_ref":    {bson.M{"ref": "$ref"}, bson.M{}},
	"by_ext":    {bson.M{"ext": "$ext"}, bson.M{"ext": bson.M{"$ne": nil}}},
	"by_time":   {bson.M{"tenant": "$tenant", "at": "$at"}, bson.M{"tenant": bson.M{"$ne": nil}, "at": bson.M{"$ne": nil}}},
	"open_card": {bson.M{"card": "$card"}, bson.M{"card": bson.M{"$ne": nil}, "state": "open"}},
}

// try is one write of a row. claims has the value that it takes under each rule, or nil where it gives one up.
type try struct {
	id             int64
	fields, claims map[string]any
}

func newTry(id int64) try {
	own := fmt.Sprint("own", id)
	return try{id, map[string]any{"ref": own}, map[string]any{"by_ref": own}}
}

func (t try) take(rule string, n int64) {
	name, at := fmt.Sprint("v", n), time.Unix(n, 0)
	switch rule {
	case "by_ref":
		t.fields["ref"], t.claims[rule] = name, name
	case "by_ext": // An int goes to MongoDB in 32 bits, where the gateway writes 64.
		t.fields["ext"], t.claims[rule] = int(n), int(n)
	case "by_time":
		t.fields["tenant"], t.fields["at"] = n%7, at
		t.claims[rule] = bson.D{{Key: "0", Value: n % 7}, {Key: "1", Value: at}, {Key: "2", Value: nil}}
	default:
		t.fields["card"], t.fields["state"], t.claims[rule] = name, "open", name
	}
}

func (t try) giveUp() {
	t.fields["ext"], t.fields["tenant"], t.fields["state"] = nil, nil, "closed"
	t.claims["by_ext"], t.claims["by_time"], t.claims["open_card"] = nil, nil, nil
}

// race is writers that fight over values, and what they have been told.
type race struct {
	gateway
	pool *pgxpool.Pool
	// front is the highest value that has been taken under any rule.
	front, lastID atomic.Int64

	mu sync.Mutex
	// winners has the rows that were acknowledged with each lasting value, and answers counts by writer, side and answer.
	winners map[string][]int64
	answers map[string]int
	twice   []string
}

// writer makes a try, and says which side answered.
type writer func(context.Context, try) (side string, taken bool, err error)

func (r *race) throughGateway(ctx context.Context, t try) (string, bool, error) {
	op := client.Insert("pay", t.fields, t.id)
	if t.id < 0 {
		op.Kind = client.KindUpdate
	}
	route, _ := r.Route(ctx)
	_, err := r.Do(ctx, op)
	failure, refused := errors.AsType[*client.Error](err)
	return route.Live, refused && failure.Code == client.CodeInvalid, err
}

func (r *race) throughDrivers(ctx context.Context, t try) (string, bool, error) {
	if route, _ := r.Route(ctx); route.Live != "target" {
		names, marks, values := []string{"id"}, []string{"$1"}, []any{t.id}
		for name, value := range t.fields {
			names, marks, values = append(names, name), append(marks, fmt.Sprint("$", len(marks)+1)), append(values, value)
		}
		_, err := r.pool.Exec(ctx, fmt.Sprintf("INSERT INTO pay (%[1]s) VALUES (%[2]s) ON CONFLICT (id) DO UPDATE SET (%[1]s) = (%[2]s)",
			strings.Join(names, ", "), strings.Join(marks, ", ")), values...)
		failure, refused := errors.AsType[*pgconn.PgError](err)
		return "source", refused && failure.Code == "23505", err
	}
	pay := r.app.Collection("pay")
	err := mongotx.Run(ctx, pay, func(ctx context.Context) error {
		fields := bson.M(maps.Clone(t.fields))
		for rule, value := range t.claims {
			if value == nil {
				mongoclaim.GiveUp(rule, fields)
			} else if err := mongoclaim.Take(ctx, pay, rule, t.id, value, fields); err != nil {
				return err
			}
		}
		_, err := pay.UpdateByID(ctx, t.id, mongoclaim.Set(fields), options.UpdateOne().SetUpsert(true))
		return err
	}, mongoclaim.Snapshot)
	return "target", errors.Is(err, mongoclaim.ErrTaken), err
}

// attempt makes a try, and notes its answer. lasting names the value if that is never given up.
func (r *race) attempt(name string, write writer, t try, lasting string) {
	ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
	defer cancel()
	side, taken, err := write(ctx, t)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil || taken {
		r.answers[fmt.Sprint(name, " on the ", side, " refused: ", taken)]++
	}
	if err == nil && lasting != "" {
		r.winners[lasting] = append(r.winners[lasting], t.id)
	}
}

func (r *race) attemptLasting(name string, write writer, rule string, n int64) {
	t := newTry(r.lastID.Add(1))
	t.take(rule, n)
	r.attempt(name, write, t, fmt.Sprint(rule, " ", n))
}

// fight makes one try: at a value that others are trying for just now, at an old one, or at a traded one.
func (r *race) fight(name string, write writer) {
	rules := slices.Sorted(maps.Keys(racedRules))
	rule, front := rules[rand.N(len(rules))], r.front.Load()
	switch kind, t := rand.N(8), newTry(-1-rand.Int64N(traders)); {
	case kind < 4:
		r.attemptLasting(name, write, rules[front%int64(len(rules))], front+1)
		r.front.CompareAndSwap(front, front+1)
	case kind == 4:
		r.attemptLasting(name, write, rule, max(front-rand.Int64N(1<<rand.N(15)), 1))
	case kind == 5:
		t.giveUp()
		r.attempt(name, write, t, "")
	default:
		t.take(rule, -1-rand.Int64N(tradedValues))
		r.attempt(name, write, t, "")
	}
}

// lookForTwins notes each value that two of some documents hold in one snapshot. The fence refuses it unless the target is live.
func (r *race) lookForTwins(ctx context.Context, some bson.M) error {
	pay := r.app.Collection("pay")
	var twins []string
	err := mongotx.Run(ctx, pay, func(ctx context.Context) error {
		for name, rule := range racedRules {
			cursor, err := pay.Aggregate(ctx, bson.A{
				bson.M{"$match": some}, bson.M{"$match": rule.covered},
				bson.M{"$group": bson.M{"_id": rule.value, "rows": bson.M{"$push": "$_id"}}}, bson.M{"$match": bson.M{"rows.1": bson.M{"$exists": true}}},
			})
			var found []bson.Raw
			if err == nil {
				err = cursor.All(ctx, &found)
			}
			if err != nil {
				return err
			}
			for _, twin := range found {
				twins = append(twins, fmt.Sprint("stored twice: ", name, " ", twin))
			}
		}
		return nil
	}, mongoclaim.Snapshot)
	if r.mu.Lock(); err == nil {
		r.twice = append(r.twice, twins...)
		r.answers["snapshots"]++
	}
	r.mu.Unlock()
	return err
}

// takenTwice is the checker. The target must be live.
func (r *race) takenTwice() []string {
	clitest.Eventually(r, "a look at every document", func() bool {
		// A router takes its snapshot at the latest time that it has heard of. This read has the client hear of the gateway's last writes.
		_, err := r.app.Collection("pay").CountDocuments(r.Context(), bson.M{})
		return err == nil && r.lookForTwins(r.Context(), bson.M{}) == nil
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	twice := slices.Clone(r.twice)
	for value, rows := range r.winners {
		if len(rows) > 1 {
			twice = append(twice, fmt.Sprint("acknowledged twice: ", value, " ", rows))
		}
	}
	return twice
}

// awaitFights waits until a side has both granted and refused some more values to each kind of writer.
func (r *race) awaitFights(side string) {
	r.Helper()
	r.mu.Lock()
	before := maps.Clone(r.answers)
	r.mu.Unlock()
	for _, name := range []string{"gateway", "driver"} {
		for _, taken := range []bool{false, true} {
			answer := fmt.Sprint(name, " on the ", side, " refused: ", taken)
			clitest.Eventually(r, answer, func() bool {
				r.mu.Lock()
				defer r.mu.Unlock()
				return r.answers[answer] >= before[answer]+15
			})
		}
	}
}

// switchTo may take several tries, since a switch gives up when it meets a chunk's move or an election.
func (r *race) switchTo(live side.Role) {
	r.Helper()
	r.cli.Ready()
	clitest.Eventually(r, "the switch", func() bool {
		said, _ := r.cli.Run(verbs[string(live)])
		r.Log(said)
		return r.cli.Status().Live == live
	})
	r.awaitFights(string(live))
}

// firstOn returns the first of some _ids that belongs on a shard.
func (r *race) firstOn(shard int, collection string, id func(n int64) any) any {
	for n := int64(1); ; n++ {
		find := bson.D{{Key: "find", Value: collection}, {Key: "filter", Value: bson.M{"_id": id(n)}}}
		plan, err := r.admin.RunCommand(r.Context(), bson.M{"explain": find}).Raw()
		if r.ok(err); plan.Lookup("queryPlanner", "winningPlan", "shards", "0", "shardName").StringValue() == r.mongo.Sets[shard].Name {
			return id(n)
		}
	}
}

// claimAcrossAFailover has transactions take their snapshots on one shard, while rivals take a new claim and a stale one on
// another, whose primary then steps down. A unique index would let both through: see journal/a-unique-value-was-taken-twice.md.
func (r *race) claimAcrossAFailover() {
	pay, late := r.app.Collection("pay"), map[string]context.Context{}
	anchor := r.firstOn(1, "pay", func(n int64) any { return n })
	claim := func(id int64, ref string) {
		clitest.Eventually(r, "a claim", func() bool { return r.claimRef(id, ref) == nil })
	}
	for _, kind := range []string{"new", "stale"} {
		ref := r.firstOn(0, claimsOf("by_ref"), func(n int64) any { return fmt.Sprint(kind, n) }).(string)
		if id := r.lastID.Add(1); kind == "stale" {
			claim(id, ref)
			r.remove("pay", id)
		}
		session, err := r.app.Client().StartSession()
		r.ok(err)
		defer session.EndSession(r.Context())
		r.ok(session.StartTransaction(mongoclaim.Snapshot))
		late[ref] = mongo.NewSessionContext(r.Context(), session)
		r.ok(pay.FindOne(late[ref], bson.M{"_id": anchor}).Err())
		claim(r.lastID.Add(1), ref)
	}
	steppingDown(r.migration)
	clitest.Eventually(r, "the new primary to load its chunks", func() bool { return r.claimRef(r.lastID.Add(1), fmt.Sprint(rand.Int())) == nil })
	r.count(claimsOf("by_ref"), bson.M{})
	for ref, ctx := range late {
		if err := mongoclaim.Take(ctx, pay, "by_ref", r.lastID.Add(1), ref, bson.M{}); err == nil {
			r.Errorf("a snapshot from before the failover took the claim of %q again", ref)
		}
	}
}

func TestRacingWritersTakeNoValueTwice(t *testing.T) {
	m := prepare(t, setup{schema: claimedPay + racedPayments, file: payWithClaims + "max_rate: 500KB\n", mongo: mongotest.Options{
		Shards: 2, Members: 3, Args: []string{"--setParameter", "orphanCleanupDelaySecs=0", "--setParameter", "migrationLockAcquisitionMaxWaitMS=20000"},
	}})
	m.start()
	pool, err := pgxpool.New(t.Context(), m.pg.URL(pgtest.App))
	m.ok(err)
	t.Cleanup(pool.Close)
	r := &race{gateway: m.dialGateway(), pool: pool, winners: map[string][]int64{}, answers: map[string]int{}}
	r.front.Store(racedRows)
	r.lastID.Store(racedRows)
	for rule := range racedRules {
		for n := range int64(racedRows) {
			r.winners[fmt.Sprint(rule, " ", n+1)] = []int64{n + 1}
		}
	}
	writers := map[string]writer{"gateway": r.throughGateway, "driver": r.throughDrivers}
	var stops []func() int
	for name, write := range writers {
		for range 3 {
			stops = append(stops, m.repeat(func(context.Context, int) error {
				time.Sleep(time.Until(time.Now().Truncate(fightInterval).Add(fightInterval)))
				r.fight(name, write)
				return nil
			}))
		}
	}
	stops = append(stops, m.repeat(func(ctx context.Context, _ int) error {
		time.Sleep(fightInterval)
		if route, _ := r.Route(ctx); route.Live == "target" {
			_ = r.lookForTwins(ctx, bson.M{"_id": bson.M{"$lt": 0}})
		}
		return nil
	}))
	// Each round moves another 32nd of the hashes, so that none waits for the orphans of the last. A move to the shard that has them does nothing.
	moveChunks := func(nth int64) {
		for _, collection := range []string{"pay", claimsOf("by_ref"), claimsOf("open_card")} {
			moved, to := m.balancedChunks(collection), 0
			clitest.Eventually(t, "a chunk of "+collection+" to move", func() bool {
				to = 1 - to
				m.mongo.Admin.Database("admin").RunCommand(t.Context(), bson.D{
					{Key: "moveRange", Value: m.target.Name + "." + collection}, {Key: "toShard", Value: m.mongo.Sets[to].Name},
					{Key: "min", Value: bson.M{"_id": -nth << 59}}, {Key: "max", Value: bson.M{"_id": (1 - nth) << 59}},
				})
				return m.balancedChunks(collection) > moved
			})
		}
	}

	r.awaitFights("source")
	clitest.Eventually(t, "the fill to begin", func() bool {
		claims := m.cli.Status().Claims
		return len(claims) > 0 && (claims[0].PassRows > 0 || claims[0].Filled)
	})
	steppingDown(m)
	moveChunks(0)
	m.unthrottle()
	r.switchTo(side.Target)
	moveChunks(1)
	r.awaitFights("target")
	killingMongoPrimary(m)()
	r.awaitFights("target")
	r.switchTo(side.Source)
	r.switchTo(side.Target)
	for _, stop := range stops {
		stop()
	}
	t.Log(r.answers)
	r.claimAcrossAFailover()
	if twice := r.takenTwice(); len(twice) > 0 {
		t.Fatalf("%d values were taken twice, such as %s", len(twice), twice[0])
	}
	m.wantWrongClaims()

	// Without the claims, the checker has to find each rule broken, through each writer.
	for rule := range racedRules {
		m.did(m.admin.Collection(claimsOf(rule)).DeleteMany(t.Context(), bson.M{"owner": bson.M{"$in": bson.A{1, 2}}}))
		for i, name := range slices.Sorted(maps.Keys(writers)) {
			clitest.Eventually(t, "a value with no claim to be taken again", func() bool {
				r.attemptLasting(name, writers[name], rule, int64(i+1))
				return len(r.winners[fmt.Sprint(rule, " ", i+1)]) > 1
			})
		}
	}
	if twice := r.takenTwice(); len(twice) != 2*len(racedRules)*len(writers) {
		t.Fatalf("with no claims, the checker finds %q", twice)
	}
}
