package human

import (
	"regexp"
	"strings"
)

var plainName = regexp.MustCompile(`^\w[\w.-]*$`)

// Command writes a command of Tidemark's with one argument, as a shell takes it.
func Command(verb, argument string) string {
	if !plainName.MatchString(argument) {
		argument = "-- '" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
	}
	return "tidemark " + verb + " " + argument
}
