package reach

import (
	"regexp"
	"strings"
)

const word = `[\pL\pN_$]+`

var (
	comments           = regexp.MustCompile(`--[^\n]*|(?s:/\*.*?\*/)`)
	stringsAndComments = regexp.MustCompile(`'[^']*'|` + comments.String())
	executes           = regexp.MustCompile(`\bexecute\b`)
	quotedName         = regexp.MustCompile(`"[^"\n']{1,63}"`)
	notInWords         = regexp.MustCompile(`[^\pL\pN_$]`)
	gaps               = regexp.MustCompile(`(?:\s|\b(?:only|as)\b)+`)
	selects            = regexp.MustCompile(`\bselect\b`)

	call      = regexp.MustCompile(`(?:(` + word + `)\.)?(` + word + `) ?\(`)
	tableList = regexp.MustCompile(`\b(?:(?:insert|merge) into|update|from|join|(?:truncate|lock)(?: table)?|table)[ (]+` +
		`((?:[\pL\pN_$.]+(?: ` + word + `)?(?: ?, ?| using ))*[\pL\pN_$.]+)`)
	listed = regexp.MustCompile(`(?:^|, ?| using )(?:(` + word + `)\.)?(` + word + `)`)
)

// name is one in a function's text, where it may have no schema. Both parts are folded.
type name struct{ schema, name string }

// fold gives a name the one spelling by which texts and catalogs are matched.
func fold(identifier string) string {
	return notInWords.ReplaceAllLiteralString(strings.ToLower(identifier), "_")
}

// namesIn returns the functions that a function's text calls, and the tables and views that it has a statement on.
// Its comments do not count, nor its strings unless it executes some.
func namesIn(text string) (functions, relations []name) {
	if text = strings.ToLower(text); executes.MatchString(text) {
		text = comments.ReplaceAllLiteralString(text, " ")
	} else {
		text = stringsAndComments.ReplaceAllLiteralString(text, " ")
	}
	text = quotedName.ReplaceAllStringFunc(text, func(quoted string) string { return fold(quoted[1 : len(quoted)-1]) })
	text = selects.ReplaceAllLiteralString(gaps.ReplaceAllLiteralString(text, " "), ";")
	for _, called := range call.FindAllStringSubmatch(text, -1) {
		functions = append(functions, name{called[1], called[2]})
	}
	for _, list := range tableList.FindAllStringSubmatch(text, -1) {
		for _, used := range listed.FindAllStringSubmatch(list[1], -1) {
			relations = append(relations, name{used[1], used[2]})
		}
	}
	return functions, relations
}
