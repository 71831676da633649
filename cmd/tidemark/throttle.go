package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func throttleCommand() *cobra.Command {
	var rate, slowdown, within, hold string
	command := verb("throttle [--max-rate RATE] [--max-slowdown PERCENT] [--finish-within TIME] [--hold TIME]", `Set how fast the copy and the proof may read.

They slow down by themselves to keep production's p99 within --max-slowdown, but not so far
that they would miss --finish-within. Replay is never held back.

--hold stops them for a time. For a red line of your own, have a monitor renew it while its
query or its alert says so. The work goes on by itself once the renewals end.`, func(ctx context.Context, s cli.Session) error {
		adjustment, err := adjustmentOf(rate, slowdown, within, hold)
		if err != nil {
			return err
		}
		return s.Throttle(ctx, adjustment)
	})
	command.Flags().StringVar(&rate, "max-rate", "", "bytes a second for the whole cluster, such as 200MB; 0 lifts the cap")
	command.Flags().StringVar(&slowdown, "max-slowdown", "", "how much production's p99 may grow, such as 10%; off ignores it")
	command.Flags().StringVar(&within, "finish-within", "", "how long from now the copy and the sweep may take, such as 12h; off sets no time")
	command.Flags().StringVar(&hold, "hold", "", "how long from now the copy and the proof stand still, such as 30s, up to 1h; 0 lifts the hold")
	return command
}

func adjustmentOf(rate, slowdown, within, hold string) (adjustment api.Adjustment, err error) {
	if rate+slowdown+within+hold == "" {
		return adjustment, usagef("give --max-rate, --max-slowdown, --finish-within or --hold")
	}
	if rate != "" {
		adjustment.MaxBytesPerSecond = new(int64)
		if *adjustment.MaxBytesPerSecond, err = spec.ParseSize(strings.TrimSuffix(rate, "/s")); err != nil {
			return adjustment, usagef("--max-rate: %w", err)
		}
	}
	if slowdown != "" {
		adjustment.MaxSlowdownPercent = new(int)
		if *adjustment.MaxSlowdownPercent, err = spec.ParseSlowdown(slowdown); err != nil {
			return adjustment, usagef("--max-slowdown: %w", err)
		}
	}
	if within != "" {
		adjustment.FinishWithin = new(time.Duration)
		if *adjustment.FinishWithin, err = spec.ParseFinishWithin(within); err != nil {
			return adjustment, usagef("--finish-within: %w", err)
		}
	}
	if hold != "" {
		adjustment.Hold = new(time.Duration)
		if *adjustment.Hold, err = time.ParseDuration(hold); err != nil || *adjustment.Hold < 0 || *adjustment.Hold > plan.LongestHold {
			return adjustment, usagef("--hold: a hold is from 0 to 1h, such as 30s")
		}
	}
	return adjustment, nil
}
