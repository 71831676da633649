package api

import (
	"context"
	"strings"
)

// CommandHeader carries an id for one run of an operator's command, a space, and that command's words.
const CommandHeader = "Tidemark-Command"

const maxCommandBytes = 1024

type commandKey struct{}

// WithCommand returns the context of a command's calls. The text is that of CommandHeader.
func WithCommand(ctx context.Context, text string) context.Context {
	return context.WithValue(ctx, commandKey{}, printable(text, maxCommandBytes))
}

// Command returns the id and the words of the command that makes a call, or nothing.
func Command(ctx context.Context) (run, line string) {
	text, _ := ctx.Value(commandKey{}).(string)
	run, line, _ = strings.Cut(text, " ")
	return run, line
}
