package realdb

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/direct"
)

// clientCall is a transaction. A step inserts, updates, or says "holding" and waits for a line, once in the call.
type clientCall struct {
	Tables []string     `json:"tables"`
	Once   *clientStep  `json:"once,omitempty"`
	Steps  []clientStep `json:"steps,omitempty"`
	// Together has Node.js begin all steps at once.
	Together bool `json:"together,omitempty"`
}

type clientStep struct {
	Do    string          `json:"do,omitempty"`
	Table string          `json:"table,omitempty"`
	Key   json.RawMessage `json:"key,omitempty"`
	Row   json.RawMessage `json:"row,omitempty"`
	// Caught has the work go on after a duplicate.
	Caught bool `json:"caught,omitempty"`
}

// caller is an application on one of the clients. It answers each call with its outcome, and then the side or the error.
type caller struct {
	m        *migration
	language string
	input    io.WriteCloser
	answers  chan string
}

// callerSet has one for each language.
type callerSet []*caller

// callers starts them, with the clients that are installed in dir.
func (m *migration) callers(dir, gateway, postgres string, mongodb func() string) callerSet {
	listen := func(language string, input io.WriteCloser, output io.Reader) *caller {
		c := &caller{m, language, input, make(chan string, 1)}
		go func() {
			defer close(c.answers)
			for lines := bufio.NewScanner(output); lines.Scan(); {
				c.answers <- lines.Text()
			}
		}()
		return c
	}
	gateways, err := client.Dial(m.Context(), client.Config{Gateways: []string{gateway}, Token: m.cli.Token})
	m.ok(err)
	m.Cleanup(gateways.Close)
	pool, err := pgxpool.New(m.Context(), postgres)
	m.ok(err)
	m.Cleanup(pool.Close)
	db, err := direct.New(direct.Config{
		Gateways: gateways, Postgres: pool, MongoDB: m.connect(mongodb()), Timeout: 2 * time.Minute,
		Models: []byte(m.cli.Must("models", "-f", m.file(), "--as", "json-schema")),
	})
	m.ok(err)
	calls, input := io.Pipe()
	output, answers := io.Pipe()
	context.AfterFunc(m.Context(), func() { _ = input.Close() })
	go func() {
		defer answers.Close()
		for lines := bufio.NewScanner(calls); lines.Scan(); {
			fmt.Fprintln(answers, callInGo(m.Context(), db, lines.Bytes(), func() { fmt.Fprintln(answers, "holding"); lines.Scan() }))
		}
	}()
	all := callerSet{listen("go", input, output)}
	for language, command := range m.programs(dir, "caller", func() []string { return []string{postgres, mongodb()} }) {
		command.Args[2], command.Stderr = gateway, os.Stderr
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		m.ok(errors.Join(inputErr, outputErr, command.Start()))
		m.Cleanup(func() { _ = command.Wait() })
		all = append(all, listen(language, input, output))
	}
	return all
}

// send names the call's tables for it.
func (c *caller) send(text string) {
	c.m.Helper()
	var call clientCall
	c.m.ok(json.Unmarshal([]byte(text), &call))
	call.Tables = append([]string{}, call.Tables...)
	for _, step := range call.Steps {
		if step.Table != "" {
			call.Tables = append(call.Tables, step.Table)
		}
	}
	c.m.ok(json.NewEncoder(c.input).Encode(call))
}

// want reports whether the next answer begins as a pattern says.
func (c *caller) want(what, wanted string) bool {
	c.m.Helper()
	answer, alive := <-c.answers
	right := regexp.MustCompile("^(" + wanted + ")").MatchString(answer)
	if !alive {
		c.m.Fatalf("%s has ended", c.language)
	} else if !right {
		c.m.Errorf("%s, %s: got %.300q, want %q", c.language, what, answer, wanted)
	}
	return right
}

func (c *caller) make(call, wanted string) bool {
	c.m.Helper()
	c.send(call)
	return c.want(call, wanted)
}

func (all callerSet) make(call, wanted string) {
	for _, c := range all {
		c.m.Helper()
		c.make(call, wanted)
	}
}

// hold has each begin a call that has such a step. release lets them go on.
func (all callerSet) hold(call func(i int) string) (release func()) {
	for i, c := range all {
		if !c.make(call(i), "holding") {
			c.m.FailNow()
		}
	}
	return func() {
		for _, c := range all {
			c.m.did(fmt.Fprintln(c.input))
		}
	}
}

func (all callerSet) want(what, wanted string) {
	for _, c := range all {
		c.m.Helper()
		c.want(what, wanted)
	}
}

// typed gives a decoded value the types that a Go program would use.
func typed(value any) any {
	switch v := value.(type) {
	case json.Number:
		if n, err := v.Int64(); err == nil {
			return n
		}
		f, _ := v.Float64()
		return f
	case []any:
		for i := range v {
			v[i] = typed(v[i])
		}
	case map[string]any:
		if text, ok := v["$time"].(string); ok {
			moment, _ := time.Parse(time.RFC3339, text)
			return moment
		} else if text, ok := v["$bytes"].(string); ok {
			raw, _ := hex.DecodeString(text)
			return raw
		}
		for name := range v {
			v[name] = typed(v[name])
		}
	}
	return value
}

func typedRow(text []byte) direct.Row {
	var row map[string]any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&row) // It is a part of a call that has been read.
	typed(row)
	return row
}

func callInGo(ctx context.Context, db *direct.DB, text []byte, hold func()) string {
	var call clientCall
	if err := json.Unmarshal(text, &call); err != nil {
		return err.Error()
	}
	options, found, holdOnce := direct.Options{Tables: call.Tables}, true, sync.OnceFunc(hold)
	if call.Once != nil {
		options.Once = &direct.Once{Table: call.Once.Table, Row: typedRow(call.Once.Row)}
	}
	result, err := db.Transaction(ctx, options, func(ctx context.Context, tx *direct.Tx) (err error) {
		for i := 0; i < len(call.Steps) && err == nil; i++ {
			switch step := call.Steps[i]; step.Do {
			case "insert":
				if _, err = tx.Insert(ctx, step.Table, typedRow(step.Row)); step.Caught {
					err = nil
				}
			case "update":
				found, err = tx.Update(ctx, step.Table, typedRow(step.Key), typedRow(step.Row))
			default:
				holdOnce()
			}
		}
		return err
	})
	_, byPostgres := errors.AsType[*pgconn.PgError](err)
	_, byMongoDB := errors.AsType[mongo.ServerError](err)
	switch {
	case errors.Is(err, direct.ErrValueTaken):
		return fmt.Sprintf("taken: %q", err)
	case byPostgres || byMongoDB || errors.Is(err, direct.ErrOutcomeUnknown):
		return fmt.Sprintf("failed: %q", err)
	case err != nil:
		return fmt.Sprintf("refused: %q", err)
	case result.Repeated:
		return "repeated on the " + result.Side
	case !found:
		return "absent on the " + result.Side
	}
	return "done on the " + result.Side
}
