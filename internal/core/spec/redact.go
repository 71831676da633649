package spec

import (
	"regexp"
	"strings"
)

// secretOption matches an option that holds a secret, in a URL's query or in a
// keyword=value connection string. The first group is what may be shown.
var secretOption = regexp.MustCompile(`(?i)((?:password|pwd|secret|token|authMechanismProperties)\s*=\s*)(?:'(?:\\.|[^'])*'|[^&]*)`)

// plainOption tells the next option from the rest of a secret whose ampersand is not escaped.
var plainOption = regexp.MustCompile(`^[A-Za-z_][\w.]*=[^=]`)

// Redact hides the passwords in a URL. It does not need the URL to be valid,
// since invalid ones are those that reach error messages; where the text is
// ambiguous it hides too much.
func Redact(url string) string {
	return redact(url, len(url), func(string) string { return "xxxxx" })
}

// redact replaces the secrets of a URL whose login lies within its first loginWithin bytes.
func redact(url string, loginWithin int, standIn func(secret string) string) string {
	start := 0
	if scheme := strings.Index(url, "://"); scheme >= 0 && !strings.ContainsAny(url[:scheme], ":@") {
		start = scheme + len("://")
	}
	secret := make([]bool, len(url))
	hide := func(from, to int) {
		for i := from; i < to; i++ {
			secret[i] = true
		}
	}
	if colon := strings.IndexByte(url[start:], ':'); colon >= 0 {
		hide(start+colon+1, strings.LastIndexByte(url[:loginWithin], '@'))
	}
	for _, match := range secretOption.FindAllStringSubmatchIndex(url, -1) {
		end := match[1]
		for _, part := range strings.Split(url[end:], "&")[1:] {
			if url[end] != '&' || plainOption.MatchString(part) {
				break
			}
			end += len("&") + len(part)
		}
		hide(match[3], end)
	}
	var shown strings.Builder
	from := 0
	for i := range len(url) {
		switch {
		case !secret[i]:
			shown.WriteByte(url[i])
			from = i + 1
		case i+1 == len(url) || !secret[i+1]:
			shown.WriteString(standIn(url[from : i+1]))
		}
	}
	return shown.String()
}
