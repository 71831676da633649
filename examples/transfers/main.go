// Transfers moves money between accounts while Tidemark moves the accounts
// between PostgreSQL and MongoDB. It uses plain drivers and imports nothing of
// Tidemark's.
//
// It prints a line for each transfer that a database has acknowledged. On an
// interrupt it finishes the transfers under way and exits.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	random "math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	accounts   = 10_000 // as in schema.sql
	tryTimeout = 2 * time.Second
	retryPause = 5 * time.Millisecond
)

// transfer has an id so that it can be sent again, to either side, when it is
// not known whether it committed.
type transfer struct {
	ID                   string
	Payer, Payee, Amount int64
}

// ledger is the application's data on one side.
type ledger interface {
	// record makes the transfer in one transaction, unless its id is already there.
	record(context.Context, transfer) error
	retryable(error) bool
}

type bank struct {
	route *route
	// sides has a ledger for "source" and one for "target".
	sides map[string]ledger
}

// send tries until the live side has the transfer, and returns that side.
func (b bank) send(t transfer) (side string, err error) {
	for {
		side = b.route.live()
		ctx, cancel := context.WithTimeout(context.Background(), tryTimeout)
		err = b.sides[side].record(ctx, t)
		cancel()
		if err == nil || !b.sides[side].retryable(err) {
			return side, err
		}
		time.Sleep(retryPause)
	}
}

// serve makes random transfers until ctx ends.
func (b bank) serve(ctx context.Context, pause time.Duration) error {
	for ; ctx.Err() == nil; time.Sleep(pause) {
		t := transfer{ID: rand.Text(), Payer: 1 + random.Int64N(accounts), Payee: 1 + random.Int64N(accounts), Amount: 1 + random.Int64N(100)}
		started := time.Now()
		side, err := b.send(t)
		if err != nil {
			return fmt.Errorf("transfer %s on the %s: %w", t.ID, side, err)
		}
		fmt.Println(t.ID, t.Payer, t.Payee, t.Amount, side, time.Since(started))
	}
	return nil
}

func run() error {
	postgresURL := flag.String("postgres", "", "the application's PostgreSQL URL")
	mongoURL := flag.String("mongodb", "", "the application's MongoDB URL")
	database := flag.String("database", "ledger", "the MongoDB database")
	gateways := flag.String("gateways", "", "Tidemark's gateways, as URL,URL")
	clients := flag.Int("clients", 4, "transfers under way at once")
	pause := flag.Duration("pause", 5*time.Millisecond, "each client's rest between transfers")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	source, err := openPostgres(ctx, *postgresURL, *clients)
	if err != nil {
		return err
	}
	target, err := openMongo(*mongoURL, *database, *clients)
	if err != nil {
		return err
	}
	route, err := followRoute(ctx, strings.Split(*gateways, ","))
	if err != nil {
		return err
	}
	b := bank{route: route, sides: map[string]ledger{"source": source, "target": target}}
	group, ctx := errgroup.WithContext(ctx)
	for range *clients {
		group.Go(func() error { return b.serve(ctx, *pause) })
	}
	return group.Wait()
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}
