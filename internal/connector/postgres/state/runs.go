package state

import (
	"context"
	_ "embed" // for the SQL

	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/runs.sql
var runsScript string

// ConfirmRun is side.TableFencer's.
func (s State) ConfirmRun(ctx context.Context, live func(context.Context) (bool, error)) error {
	if installed, err := s.Installed(ctx); err != nil || !installed { // The next query would put an error in the server's log.
		return err
	}
	runs, err := collect[int64](ctx, s, `
		SELECT run FROM _tidemark.this_run() AS run, _tidemark.confirmed_run, _tidemark.current($1) WHERE step IN ($2, $3) AND last_value <> run`,
		s.Migration, int(side.Frozen), int(side.Live))
	if len(runs) == 0 {
		return err
	}
	if is, err := live(ctx); err != nil || !is {
		return err
	}
	// The answer holds only for the run that was there before the question. It is of no use to a standby, so it waits for none.
	return s.exec(ctx, `
		SELECT set_config('synchronous_commit', 'local', true), _tidemark.confirm_run() FROM _tidemark.current($1) WHERE _tidemark.this_run() = $2`,
		s.Migration, runs[0])
}
