package spec

import (
	"slices"
	"strings"
)

// publicURL is a URL without its secrets, cut up as the drivers cut it. Redact is no use for that, since it hides too much.
type publicURL struct {
	// place is the scheme, the hosts and the database.
	place, user string
	options     []string
}

func publicPart(url string) (u publicURL) {
	scheme, rest, _ := strings.Cut(url, "://")
	hostsEnd := "/?"
	if strings.HasPrefix(scheme, "mongodb") { // Its driver takes a question mark in a password.
		hostsEnd = "/"
	}
	if at := strings.LastIndexByte(rest[:strings.IndexAny(rest+"/", hostsEnd)], '@'); at >= 0 {
		u.user, _, _ = strings.Cut(rest[:at], ":")
		rest = rest[at+1:]
	}
	rest, query, _ := strings.Cut(rest, "?")
	u.place = scheme + "://" + rest
	for option := range strings.SplitSeq(query, "&") {
		switch name, _, _ := strings.Cut(option, "="); {
		case slices.Contains([]string{"host", "hostaddr", "port", "dbname", "database", "service", "servicefile"}, name):
			u.place += "&" + option
		case option != "" && !secretOption.MatchString(name+"="):
			u.options = append(u.options, option)
		}
	}
	return u
}

// Place returns the hosts and the database of a URL.
func Place(url string) string { return publicPart(url).place }

// SamePlace reports whether two URLs name the same hosts and database, whatever their logins and other options.
func SamePlace(a, b string) bool { return publicPart(a).place == publicPart(b).place }

// SameButForSecrets reports whether two URLs differ in nothing but their passwords.
func SameButForSecrets(a, b string) bool {
	x, y := publicPart(a), publicPart(b)
	return x.place == y.place && x.user == y.user && slices.Equal(x.options, y.options)
}

// Login returns the user, the hosts and the database of a URL, and none of its secrets.
func Login(url string) string {
	u := publicPart(url)
	return u.user + "@" + u.place
}
