package duty

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Stretch is what is left to read of a part of a log.
type Stretch struct {
	side.LogRequest
	Through side.Position
}

// Read opens a side's log, and moves the stretch on past each batch that next returns.
func (s *Stretch) Read(ctx context.Context, of side.Side, next func(side.Log) (side.LogBatch, error)) error {
	log, err := of.OpenLog(ctx, s.LogRequest)
	if err != nil {
		return err
	}
	defer log.Close()
	for s.After.Before(s.Through) {
		batch, err := next(log)
		if err != nil {
			return err
		}
		s.After = side.Later(s.After, batch.Through)
	}
	return nil
}

// ReadUnlessSilent is Read, and fails if a batch takes longer than patience.
func (s *Stretch) ReadUnlessSilent(ctx context.Context, of side.Side, patience time.Duration, next func(context.Context, side.Log) (side.LogBatch, error)) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	silence := time.AfterFunc(patience, func() { stop(errors.New("the log gave nothing for " + patience.String())) })
	defer silence.Stop()
	err := s.Read(ctx, of, func(log side.Log) (side.LogBatch, error) {
		defer silence.Reset(patience)
		return next(ctx, log)
	})
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	return nil
}

// WhileMoving repeats a read that fails, for as long as each moves the stretch on.
func (s *Stretch) WhileMoving(read func() error) error {
	for {
		from := s.After
		if err := read(); err == nil || s.After == from {
			return err
		}
	}
}
