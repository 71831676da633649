package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/pair"
)

// The table of the first wave is outside the load, and has this many rows.
const firstWaveTable, firstWaveRows = "rates", 20

// finishFirstWave migrates a table to the end, so that the load's tables are a second wave.
func (d *drill) finishFirstWave(ctx context.Context, p *pair.Pair) error {
	if err := d.fillFirstWave(ctx, p); err != nil {
		return err
	}
	first := newOperator(d.Site, d.binary, d.dir)
	first.sides = strings.TrimSuffix(d.sides, load.Mapping)
	if _, err := first.start(ctx, "tables: ["+firstWaveTable+"]\n"); err != nil {
		return err
	}
	if _, err := d.awaitReady(ctx); err != nil {
		return err
	}
	if err := d.insist(ctx, nil, "cutover"); err != nil {
		return err
	}
	if err := d.finish(ctx); err != nil {
		return err
	}
	d.sides += "tables: [" + strings.Join(d.load.Tables(), ", ") + "]\n"
	return d.useFirstWave(ctx)
}

func (d *drill) finish(ctx context.Context) error {
	if err := d.insist(ctx, []api.Phase{api.Finishing, api.Finished}, "finish"); err != nil {
		return err
	}
	_, err := d.awaitStatus(ctx, "the end", func(s api.Status) bool { return s.Phase == api.Finished })
	return err
}

func (d *drill) fillFirstWave(ctx context.Context, p *pair.Pair) error {
	var puts []client.Op
	for id := range int64(firstWaveRows) {
		d.firstWave, puts = append(d.firstWave, id), append(puts, client.Put(firstWaveTable, client.Values{"n": id}, id))
	}
	if p != nil {
		return p.Postgres.Exec(ctx, pgtest.App, fmt.Sprintf(
			"CREATE TABLE %s (id bigint PRIMARY KEY, n bigint); INSERT INTO %[1]s SELECT g, g FROM generate_series(0, %d) g", firstWaveTable, firstWaveRows-1))
	}
	return d.asApplication(ctx, func(app *client.Client) error {
		columns := []client.Column{{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}}
		if err := app.CreateTable(ctx, client.Table{Name: firstWaveTable, Key: []string{"id"}, Columns: columns}); err != nil {
			return err
		}
		_, err := app.Do(ctx, puts...)
		return err
	})
}

// useFirstWave demands that the target serve each row of the first wave, if there was one, as it was last written.
// It then writes each, so that a copy on the source can never pass for it.
func (d *drill) useFirstWave(ctx context.Context) error {
	return d.asApplication(ctx, func(app *client.Client) error {
		for id, want := range d.firstWave {
			var read client.Result
			if err := await(ctx, "the first wave to be served", func(ctx context.Context) (err error) {
				read, err = app.Do(ctx, client.Get(firstWaveTable, id))
				return err
			}); err != nil {
				return err
			}
			if row := read.Rows[0]; read.Side != string(side.Target) || !row.Exists() || row.Int("n") != want {
				return fmt.Errorf("row %d of the first wave is %v on the %s, and should hold %d on the target", id, row, read.Side, want)
			}
			d.firstWave[id] += firstWaveRows
			if _, err := app.Do(ctx, client.Add(firstWaveTable, client.Values{"n": firstWaveRows}, id)); err != nil {
				return fmt.Errorf("write row %d of the first wave: %w", id, err)
			}
		}
		return nil
	})
}

func (d *drill) asApplication(ctx context.Context, do func(*client.Client) error) error {
	app, err := client.Dial(ctx, client.Config{Gateways: d.Gateways, Token: d.Token})
	if err != nil {
		return err
	}
	defer app.Close()
	return do(app)
}
