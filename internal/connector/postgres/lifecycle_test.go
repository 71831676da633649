package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
)

func TestPrepareThatConfirmedJustBeforeTheEndIsUndone(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	retiring, retired, ended := f.open(), make(chan error, 1), false
	f.config.Confirm = func(context.Context) error {
		if ended {
			return errors.New("the migration has ended")
		}
		ended = true
		go func() { retired <- retiring.Retire(f.ctx, true) }()
		for len(retired) == 0 && f.text("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'") == "0" {
			continue
		}
		return nil
	}
	late := f.open()
	_ = late.Prepare(f.ctx) // it may finish before the Retire does
	f.ok(<-retired)
	f.require(late.Prepare(f.ctx) != nil, "a late Prepare was taken")
	f.want(leftovers, "")
}

func TestStateOfTheFirstFormatIsUpgradedInPlace(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+family+"CREATE TABLE child (id serial PRIMARY KEY, p int REFERENCES parent)")
	before := f.text(privileges)
	script, err := os.ReadFile("testdata/format1.sql")
	f.ok(err)
	old := f.session(pgtest.Migrator).do(string(script)).do(`
		SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', t, 0) FROM unnest('{public.acct,public.parent,public.child}'::regclass[]) AS t;
		ALTER ROLE tidemark IN DATABASE ` + f.name + ` SET application_name = 'tidemark, after m0'`)
	slot := "tidemark_m1_" + f.text("SELECT oid FROM pg_database WHERE datname = current_database()")
	old.do("SELECT pg_create_logical_replication_slot('" + slot + "', 'pgoutput')")
	f.start, f.attempt = f.head(), 1
	f.exec("DELETE FROM parent WHERE id = 3")
	old.do(`SELECT _tidemark.move('m1', 1, 1), _tidemark.move('m1', 1, 3), _tidemark.move('m1', 1, 5);
		INSERT INTO _tidemark.cursors VALUES (0, 0, 1, 5, 0, 9);
		INSERT INTO _tidemark.sequence_marks VALUES (0, 0, 'public.child_id_seq'::regclass, 40, 40)`)
	revision := f.table("child").Revision

	var processes errgroup.Group
	for range 4 {
		processes.Go(func() error {
			s, err := postgres.Open(f.ctx, f.config)
			if err == nil {
				s.Close()
			}
			return err
		})
	}
	f.ok(processes.Wait())
	f.side = f.open()
	f.want("SELECT obj_description('_tidemark'::regnamespace)", "Tidemark state, format 2")
	f.require(len(f.changes(f.start)) == 1 && f.revision("child") == revision, "the log or the revision did not survive")
	f.session(pgtest.App).refused(denied, "SELECT FROM parent")
	f.ok(f.apply(f.put("child", 7, 3)))
	f.want("SELECT batches FROM _tidemark.cursors", "10")
	f.vetted("at [7]")
	f.ok(f.apply(f.remove("child", 7)))
	f.move(side.Sealed, side.Live)
	f.want("SELECT nextval('child_id_seq')", "41")
	f.ok(f.side.Retire(f.ctx, true))
	f.want(leftovers, "")
	f.want(privileges, before)
}

func TestCheckCountsTheConnectionsThatTheClusterNeeds(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t, "max_connections = 43"), acct)
	check := func(processes int) []side.Problem {
		f.config.Processes = processes
		s := f.open()
		defer s.Close()
		problems, err := s.Check(f.ctx)
		f.ok(err)
		return problems
	}
	f.require(!strings.Contains(fmt.Sprint(check(4)), "to spare"), "40 connections are too few for 4 processes")
	f.require(strings.Contains(fmt.Sprint(check(8)), "fewer workers true}"), "there is no warning for 8 processes")
	f.require(strings.Contains(f.problem(check(20), "20 processes needs 68 and may use 118").Fix, "max_connections"), "the fix is another")
	for _, limit := range []string{"ALTER ROLE tidemark CONNECTION LIMIT 10", "ALTER DATABASE ledger CONNECTION LIMIT 10"} {
		f.admin(limit)
		fix, _, _ := strings.Cut(f.problem(check(0), "connections to spare").Fix, ",")
		f.admin(fix)
	}
	f.require(!strings.Contains(fmt.Sprint(check(0)), "to spare"), "the fixes did not work")
}
