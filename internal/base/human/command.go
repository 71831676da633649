package human

import (
	"regexp"
	"strings"
)

var plainName = regexp.MustCompile(`^\w[\w.-]*$`)

// Command writes a command of Tidemark's with one argument, as a shell takes it.
func Command(verb, argument string) string {
	if !plainName.MatchString(argument) {
		argument = "-- " + Word(argument)
	}
	return "tidemark " + verb + " " + argument
}

// Word writes a name as a shell takes it.
func Word(name string) string {
	if plainName.MatchString(name) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
