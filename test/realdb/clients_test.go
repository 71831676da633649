package realdb

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const clientsSchema = `
	CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
	INSERT INTO accounts SELECT generate_series(1, 100), 0;
	CREATE TYPE progress AS ENUM ('new', 'sent');
	CREATE TABLE payments (
		id text PRIMARY KEY, account bigint NOT NULL, reference text NOT NULL, fee numeric(12,2) NOT NULL, details jsonb NOT NULL,
		number bigserial, token uuid DEFAULT gen_random_uuid(), made timestamptz DEFAULT now(), state progress DEFAULT 'new',
		currency text DEFAULT 'EUR', deleted timestamptz, UNIQUE (token, made));
	CREATE UNIQUE INDEX ON payments (reference) WHERE deleted IS NULL`

// told is a payer's line.
type told struct {
	id, outcome string
	number      int64
}

// paid is a row of payments. Whole says that it has all that was written and filled in.
type paid struct {
	ID              string
	Account, Number int64
	Whole           bool
}

// auditPayments lists what is wrong. Each payment adds one to its account.
func auditPayments(lines []told, rows []paid, balances map[int64]int64) (faults []string) {
	stored, numbers, unexplained := map[string]bool{}, map[int64]int{}, maps.Clone(balances)
	for _, row := range rows {
		stored[row.ID] = true
		numbers[row.Number]++
		if unexplained[row.Account]--; !row.Whole {
			faults = append(faults, row.ID+" has wrong values")
		}
	}
	for _, line := range lines {
		if numbers[line.number]++; !stored[line.id] && line.outcome != "unknown" {
			faults = append(faults, line.id+" is lost")
		}
		delete(stored, line.id)
	}
	for id := range stored {
		faults = append(faults, id+" was never made")
	}
	for number, times := range numbers {
		if times > 1 {
			faults = append(faults, fmt.Sprintf("number %d was given %d times", number, times))
		}
	}
	for account, rest := range unexplained {
		if rest != 0 {
			faults = append(faults, fmt.Sprintf("account %d is off by %d", account, rest))
		}
	}
	slices.Sort(faults)
	return faults
}

func TestTheAuditOfPaymentsFindsEachFault(t *testing.T) {
	lines := []told{{"a", "source", 10}, {"b", "unknown", 11}}
	for want, rows := range map[string][]paid{
		"":                                 {{"a", 1, 1, true}},
		"a is lost":                        {{"b", 1, 1, true}},
		"a has wrong values":               {{"a", 1, 1, false}},
		"number 11 was given 2 times":      {{"a", 1, 11, true}},
		"a is lost; account 1 is off by 1": nil,
		"account 2 is off by -1; c was never made": {{"a", 1, 1, true}, {"c", 2, 2, true}},
	} {
		if got := strings.Join(auditPayments(lines, rows, map[int64]int64{1: 1}), "; "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// drill is the payers at work.
type drill struct {
	*migration
	payers map[string]payer

	mu      sync.Mutex
	lines   []told
	failure error
}

func (d *drill) tell(text string) {
	var line told
	_, err := fmt.Sscan(text, &line.id, &line.outcome, &line.number)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lines = append(d.lines, line); err != nil {
		d.failure = fmt.Errorf("a payer said %q", text)
	}
}

// await waits until each payer has had each of some outcomes a few more times.
func (d *drill) await(outcomes ...string) {
	d.Helper()
	d.mu.Lock()
	since := len(d.lines)
	d.mu.Unlock()
	for language := range d.payers {
		for _, outcome := range outcomes {
			clitest.Eventually(d, fmt.Sprintf("%s to have the outcome %s", language, outcome), func() bool {
				d.mu.Lock()
				defer d.mu.Unlock()
				d.ok(d.failure)
				return len(slices.DeleteFunc(slices.Clone(d.lines[since:]), func(l told) bool { return !strings.HasPrefix(l.id, language) || l.outcome != outcome })) >= 3
			})
		}
	}
}

// switchTo asks again if the switch is refused or given up, as on a busy machine. The payers must outlast that too.
func (d *drill) switchTo(live side.Role, verb string) {
	d.Helper()
	clitest.Eventually(d, "the "+verb, func() bool {
		d.settle()
		if output, code := d.cli.Run(verb); code != 0 {
			d.Logf("%s: %s", verb, output)
		}
		return d.cli.Status().Live == live
	})
}

func TestEachClientPaysOnceThroughACutoverAFailoverAndARollback(t *testing.T) {
	needClients(t)
	m := prepare(t, setup{schema: clientsSchema, busy: true, mongo: mongotest.Options{Shards: 1, Members: 3}, file: "mapping: {payments: {claims: true, omit_nulls: true, key_fields: true, columns: {fee: {field: money.fee}}}}"})
	d := &drill{migration: m, payers: m.payers()}
	m.start()
	stop, stopPaying := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for language, pay := range d.payers {
		running.Go(func() {
			if err := pay(stop, d.tell); err != nil {
				d.mu.Lock()
				defer d.mu.Unlock()
				d.failure = fmt.Errorf("%s: %w", language, err)
			}
		})
	}
	defer stopPaying()

	d.await("source", "source-repeated", "unknown")
	d.switchTo(side.Target, "cutover")
	d.await("target")
	clitest.Eventually(t, "MongoDB's primary to step down", func() bool { return m.mongo.Sets[0].StepDown(t.Context()) == nil })
	d.await("target")
	d.switchTo(side.Source, "rollback")
	d.await("source")
	stopPaying()
	running.Wait()
	m.ok(d.failure)

	rows, _ := m.judge().Query(t.Context(), `
		SELECT id, account, number, (reference = '$' || id AND (fee, details, state, currency) = (0.10, '{"tags": ["a", 1.5]}', 'sent', 'EUR')
			AND token IS NOT NULL AND made > now() - interval '1 day' AND deleted IS NULL) IS TRUE FROM payments`)
	payments, err := pgx.CollectRows(rows, pgx.RowToStructByPos[paid])
	m.ok(err)
	var account, balance int64
	balances := map[int64]int64{}
	rows, _ = m.judge().Query(t.Context(), "SELECT id, balance FROM accounts")
	m.did(pgx.ForEachRow(rows, []any{&account, &balance}, func() error { balances[account] = balance; return nil }))
	if faults := auditPayments(d.lines, payments, balances); faults != nil {
		t.Fatalf("of %d payments: %q", len(d.lines), faults)
	}
	t.Logf("checked %d payments", len(d.lines))
}
