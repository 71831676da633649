package realdb

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/testbed/clitest"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
)

const (
	exampleDir = "../../examples/transfers"
	// These are as in the example's schema.
	accounts, openingBalance = 10_000, 1000
)

// buildExample puts the program beside Tidemark's, whose directory outlasts every test.
var buildExample = sync.OnceValues(func() (string, error) {
	program := filepath.Join(filepath.Dir(clitest.Binary), "transfers")
	if output, err := exec.Command("go", "build", "-o", program, exampleDir).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return program, nil
})

// receipt is a line of the example's output.
type receipt struct {
	id, side             string
	payer, payee, amount int64
	took                 time.Duration
}

// bank is the example application, running.
type bank struct {
	*migration
	process *exec.Cmd
	stderr  bytes.Buffer
	ended   chan struct{}

	mu       sync.Mutex
	receipts []receipt
}

// openBank makes the example's tables and runs it.
func (m *migration) openBank(postgresURL string) *bank {
	schema, err := os.ReadFile(filepath.Join(exampleDir, "schema.sql"))
	m.ok(err)
	m.sql(string(schema))
	program, err := buildExample()
	m.ok(err)
	b := &bank{migration: m, ended: make(chan struct{})}
	b.process = exec.CommandContext(m.Context(), program, "--postgres", postgresURL,
		"--mongodb", m.target.AppURL, "--database", m.target.Name, "--gateways", strings.Join(m.cli.Gateways, ","))
	b.process.Stderr = &b.stderr
	output, err := b.process.StdoutPipe()
	m.ok(err)
	m.ok(b.process.Start())
	go func() {
		defer close(b.ended)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			b.note(lines.Text())
		}
		_ = b.process.Wait() // audit looks at how it ended
	}()
	m.Cleanup(func() { <-b.ended })
	b.awaitTransfers("source")
	return b
}

func (b *bank) note(line string) {
	var r receipt
	var took string
	_, err := fmt.Sscan(line, &r.id, &r.payer, &r.payee, &r.amount, &r.side, &took)
	if err == nil {
		r.took, err = time.ParseDuration(took)
	}
	if err != nil {
		b.Errorf("the example printed %q: %v", line, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.receipts = append(b.receipts, r)
}

func (b *bank) since(n int) []receipt {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.receipts[n:]
}

// awaitTransfers waits until a side has acknowledged some more transfers.
func (b *bank) awaitTransfers(side string) {
	b.Helper()
	const some = 40
	before := len(b.since(0))
	clitest.Eventually(b, "transfers on the "+side, func() bool {
		select {
		case <-b.ended:
			b.Fatalf("the example ended: %s", &b.stderr)
		default:
		}
		return len(slices.DeleteFunc(slices.Clone(b.since(before)), func(r receipt) bool { return r.side != side })) >= some
	})
}

// longestWait returns the longest that any transfer took while something was done.
func (b *bank) longestWait(do func()) (longest time.Duration) {
	before := len(b.since(0))
	do()
	for _, r := range b.since(before) {
		longest = max(longest, r.took)
	}
	return longest
}

// switchTo makes a side live, and waits until the application is using it.
func (b *bank) switchTo(side string) {
	b.Helper()
	b.switchOver(verbs[side])
	b.awaitTransfers(side)
}

var verbs = map[string]string{"target": "cutover", "source": "rollback"}

// watchTotal keeps adding up the balances on both sides, whatever the route
// says. A side may refuse, and may never give another total.
func (b *bank) watchTotal() (stop func()) {
	answers := map[string]int{}
	stopReading := b.repeat(func(ctx context.Context, n int) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		side, read := "source", b.sourceTotal
		if n%2 == 1 {
			side, read = "target", b.targetTotal
		}
		began := time.Now()
		total, err := read(ctx)
		if err == nil && total != accounts*openingBalance {
			return fmt.Errorf("the %s gave a total of %d, to a read that began at %v and took %v", side, total, began.UTC(), time.Since(began))
		} else if err == nil {
			answers[side]++
		}
		time.Sleep(25 * time.Millisecond)
		return nil
	})
	return func() {
		if stopReading(); len(answers) < 2 {
			b.Errorf("the total was read only %v times", answers)
		}
	}
}

func (b *bank) sourceTotal(ctx context.Context) (total int64, err error) {
	conn, err := pgx.Connect(ctx, b.pg.URL(pgtest.App))
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, "SELECT sum(balance) FROM accounts").Scan(&total)
	return total, err
}

// targetTotal reads the total as the application. A wrong one is read again at
// the same cluster time, because a sharded cluster's snapshot read can be wrong
// during a failover. If what was stored then is wrong, it never comes right.
func (b *bank) targetTotal(ctx context.Context) (int64, error) {
	total, at, err := snapshotTotal(ctx, b.app, bson.M{"level": "snapshot"})
	if err != nil || total == accounts*openingBalance || len(b.mongo.Routers) == 0 {
		return total, err
	}
	for range 50 {
		readCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		again, _, err := snapshotTotal(readCtx, b.admin, bson.M{"level": "snapshot", "atClusterTime": at})
		cancel()
		if err == nil && again == accounts*openingBalance {
			b.Logf("MongoDB gave a total of %d at cluster time %v, and then the right one at that same time", total, at)
			return again, nil
		}
		time.Sleep(100 * time.Millisecond)
	}
	return total, nil
}

func snapshotTotal(ctx context.Context, db *mongo.Database, concern bson.M) (total int64, at bson.Timestamp, err error) {
	var reply struct {
		Cursor struct {
			Sums []struct{ Total int64 } `bson:"firstBatch"`
			At   bson.Timestamp          `bson:"atClusterTime"`
		}
	}
	err = db.RunCommand(ctx, bson.D{
		{Key: "aggregate", Value: "accounts"}, {Key: "cursor", Value: bson.M{}}, {Key: "readConcern", Value: concern},
		{Key: "pipeline", Value: bson.A{bson.M{"$group": bson.M{"_id": nil, "total": bson.M{"$sum": "$balance"}}}}},
	}).Decode(&reply)
	for _, sum := range reply.Cursor.Sums {
		total += sum.Total
	}
	return total, reply.Cursor.At, err
}

// audit ends the example, and checks that both sides hold just what its receipts
// add up to. The source must be live, and the target is when it returns.
func (b *bank) audit() {
	b.Helper()
	b.ok(b.process.Process.Signal(os.Interrupt))
	if <-b.ended; !b.process.ProcessState.Success() {
		b.Fatalf("the example failed: %s", &b.stderr)
	}
	var want []string
	moved := map[int64]int64{}
	for _, r := range b.receipts {
		moved[r.payer] -= r.amount
		moved[r.payee] += r.amount
		want = append(want, fmt.Sprintf("(%s,%d,%d,%d)", r.id, r.payer, r.payee, r.amount))
	}
	for id := int64(1); id <= accounts; id++ {
		want = append(want, fmt.Sprintf("(%d,%d)", id, openingBalance+moved[id]))
	}
	slices.Sort(want)
	b.cutover()
	rows := strings.Fields(b.text("SELECT * FROM accounts") + " " + b.text("SELECT * FROM transfers"))
	for side, got := range map[string][]string{"source": rows, "target": b.documents()} {
		slices.Sort(got)
		if text := difference(got, want); text != "" {
			b.Errorf("the %s has %s", side, text)
		}
	}
	b.Logf("%d transfers", len(b.receipts))
}

func (b *bank) documents() (all []string) {
	for _, d := range b.find("accounts", bson.M{}) {
		all = append(all, fmt.Sprintf("(%d,%d)", d.Lookup("_id").Int64(), d.Lookup("balance").Int64()))
	}
	for _, d := range b.find("transfers", bson.M{}) {
		all = append(all, fmt.Sprintf("(%s,%d,%d,%d)", d.Lookup("_id").StringValue(), d.Lookup("payer").Int64(), d.Lookup("payee").Int64(), d.Lookup("amount").Int64()))
	}
	return all
}
