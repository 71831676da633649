package realdb

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client/direct"
	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// payer runs until stop is done, and tells of each payment in a line: its id, its outcome, and a number that it has drawn besides.
type payer func(stop context.Context, tell func(line string)) error

// losingCommits returns a database's URL through which the reply to one commit in six is lost.
func (m *migration) losingCommits(url, marker string) string {
	return lossy.Through(m, url, lossy.Rule{Marker: marker, Lost: func() {}, Skip: func() int { return -rand.N(6) }})
}

func needClients(t *testing.T) {
	if prereq.Programs(t, "node", "npm"); os.Getenv("TIDEMARK_PYTHON") == "" {
		prereq.Missing(t, "TIDEMARK_PYTHON is not set, as scripts/test does")
	}
}

// installClients returns a folder with the packages, the models and a program of testdata/payers in each language.
func (m *migration) installClients(program string) string {
	dir := filepath.Join(m.TempDir(), "payers")
	m.ok(os.Mkdir(dir, 0o700))
	for language, name := range map[string]string{"typescript": "models.mts", "python": "models.py"} {
		m.ok(os.WriteFile(filepath.Join(dir, name), []byte(m.cli.Must("models", "-f", m.file(), "--as", language)), 0o600))
	}
	if output, err := exec.CommandContext(m.Context(), "testdata/payers/install", dir, program).CombinedOutput(); err != nil {
		m.Fatalf("install the clients: %v\n%s", err, output)
	}
	return dir
}

// programs returns the commands of an installed program by their languages. Each gets a gateway's URL, and then the databases'.
func (m *migration) programs(dir, program string, databases func() []string) map[string]*exec.Cmd {
	command := func(name, ending string) *exec.Cmd {
		c := exec.CommandContext(m.Context(), name, append([]string{filepath.Join(dir, program+ending), m.cli.Gateways[0]}, databases()...)...)
		c.Env = append(os.Environ(), "TIDEMARK_TOKEN="+m.cli.Token)
		return c
	}
	return map[string]*exec.Cmd{"node": command("node", ".mjs"), "python": command(os.Getenv("TIDEMARK_PYTHON"), ".py")}
}

func (m *migration) goClient(postgres string, mongodb *mongo.Database, rehearsal bool) *direct.DB {
	pool, err := pgxpool.New(m.Context(), postgres)
	m.ok(err)
	m.Cleanup(pool.Close)
	db, err := direct.New(direct.Config{
		Gateways: dial(m, m.cli, 0), Postgres: pool, MongoDB: mongodb, Rehearsal: rehearsal,
		Models: []byte(m.cli.Must("models", "-f", m.file(), "--as", "json-schema")), Timeout: 10 * time.Minute,
	})
	m.ok(err)
	return db
}

// payers installs the clients, and returns one for each language.
func (m *migration) payers() map[string]payer {
	toMongo := func() string { return m.losingCommits(m.target.AppURL, "commitTransaction") }
	db := m.goClient(m.losingCommits(m.pg.URL(pgtest.App), "commit"), m.connect(toMongo()), false)
	payers := map[string]payer{"go": func(stop context.Context, tell func(string)) error {
		return keepPayingInGo(m.Context(), stop, db, tell)
	}}
	lossyURLs := func() []string { return []string{m.losingCommits(m.pg.URL(pgtest.App), "COMMIT"), toMongo()} }
	for language, command := range m.programs(m.installClients("payer"), "payer", lossyURLs) {
		payers[language] = func(stop context.Context, tell func(string)) error { return runPayer(stop, command, tell) }
	}
	return payers
}

func runPayer(stop context.Context, command *exec.Cmd, tell func(string)) error {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return err
	}
	defer context.AfterFunc(stop, func() { _ = input.Close() })()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		tell(lines.Text())
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("%w\n%s", err, &stderr)
	}
	return nil
}

func keepPayingInGo(ctx, stop context.Context, db *direct.DB, tell func(string)) error {
	var count atomic.Int64
	both, ctx := errgroup.WithContext(ctx)
	for range 2 {
		both.Go(func() error {
			for ; stop.Err() == nil; time.Sleep(20 * time.Millisecond) {
				n := count.Add(1) - 1
				id := fmt.Sprint("go-", n)
				outcome, err := payInGo(ctx, db, id, n)
				number, failure := db.Number(ctx, "payments", "payments_number_seq")
				if err = errors.Join(err, failure); err != nil {
					return fmt.Errorf("%s: %w", id, err)
				}
				tell(fmt.Sprint(id, " ", outcome, " ", number))
			}
			return nil
		})
	}
	return both.Wait()
}

// payInGo makes every third payment without Once. It sends each that follows one again, and then a twin with its reference.
func payInGo(ctx context.Context, db *direct.DB, id string, n int64) (outcome string, _ error) {
	row := direct.Row{"id": id, "account": 1 + n%100, "reference": id, "fee": "0.10", "details": map[string]any{"tags": []any{"a", 1.5}}}
	options := direct.Options{Tables: []string{"accounts", "payments"}}
	if n%3 != 0 {
		options.Once = &direct.Once{Table: "payments", Row: row}
	}
	work := func(ctx context.Context, tx *direct.Tx) (err error) {
		if options.Once == nil {
			_, err = tx.Insert(ctx, "payments", row)
		}
		if err == nil && tx.SQL != nil {
			_, err = tx.SQL.Exec(ctx, "UPDATE accounts SET balance = balance + 1 WHERE id = $1", row["account"])
		} else if err == nil {
			_, err = tx.MongoDB.Collection("accounts").UpdateByID(ctx, row["account"], bson.M{"$inc": bson.M{"balance": 1}})
		}
		if err == nil {
			_, err = tx.Update(ctx, "payments", direct.Row{"id": id}, direct.Row{"reference": "$" + id, "state": "sent"})
		}
		return err
	}
	result, err := db.Transaction(ctx, options, work)
	if errors.Is(err, direct.ErrOutcomeUnknown) && options.Once == nil {
		return "unknown", nil
	} else if outcome = result.Side; result.Repeated {
		outcome += "-repeated"
	}
	if err != nil || n%3 != 1 {
		return outcome, err
	}
	if again, err := db.Transaction(ctx, options, work); !again.Repeated {
		return "", errors.Join(errors.New("it was made again"), err)
	}
	row["id"], row["reference"] = id+"-twin", "$"+id
	_, err = db.Transaction(ctx, direct.Options{Tables: options.Tables}, func(ctx context.Context, tx *direct.Tx) error {
		if _, err := tx.Insert(ctx, "payments", row); !errors.Is(err, direct.ErrValueTaken) {
			return err
		}
		return nil // The transaction must fail all the same.
	})
	if failure, ok := errors.AsType[*pgconn.PgError](err); errors.Is(err, direct.ErrValueTaken) || ok && failure.Code == "23505" {
		return outcome, nil
	}
	return "", errors.Join(errors.New("its twin was not refused as a duplicate"), err)
}
