package main

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

func rollbackCommand() *cobra.Command {
	request := &api.SwitchRequest{To: side.Source}
	command := switchVerb("rollback", request, `Make the source live again.

Every write since the cutover reaches the source before it takes traffic. Cutover
and rollback can alternate any number of times. If the target is in trouble, each
refusal names the flag that gets past it.

If the target or one of its shards is dead, --without-target --accept-loss target opens
the source on the whole transactions that have reached it. The later ones are stranded,
and are listed once the target is back. With --dry-run it says from when that would be.`)
	flags := command.Flags()
	flags.BoolVar(&request.SlowWrites, "slow-writes", false, "first have the gateways refuse some writes as overloaded, until replay has caught up")
	flags.DurationVar(&request.MaxPause, "max-pause", 0, "go ahead at any lag, and pause writes for up to this long in place of 5s")
	flags.BoolVar(&request.AcceptUnchecked, "accept-unchecked", false, "do not wait for the search for foreign writes on the source; they are found afterwards")
	flags.BoolVar(&request.AcceptDrift, "accept-drift", false, "open the source with its orphans and its own rows of mismatched keys, and keep the target's")
	flags.StringArrayVar(&request.AcceptLoss, "accept-loss", nil, "leave behind the rows of this `table` that the source refuses, for stranded to list, or with --without-target the last writes of the target, or all that the source lacks of a new or halted table; can be repeated")
	flags.StringSliceVar(&request.WithoutRouters, "without-router", nil, "do not wait for the mongos at `HOST:PORT`; what it takes later is a foreign write; can be repeated")
	flags.BoolVar(&request.WithoutTarget, "without-target", false, "do not wait for the target, and strand the writes that have not reached the source")
	skip := flags.Int64("skip-numbers", api.UsualSkip, "with --without-target, how many numbers each sequence passes over, up to a tenth of those that it has left")
	roll := command.RunE
	command.RunE = func(cmd *cobra.Command, args []string) error {
		if flags.Changed("skip-numbers") {
			request.SkipNumbers = skip
		}
		if err := request.Validate(); err != nil {
			return usagef("%v", err)
		}
		return roll(cmd, args)
	}
	return command
}
