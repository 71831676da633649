# What each client must do alike on either side. A value is JSON, in which {"$time": …} and {"$bytes": …} stand for the language's own types.

# Each is inserted into a column of its type. The row must then be as PostgreSQL prints stored, and with none the client itself must refuse it.
values:
  - {type: bool, given: 'true', stored: 'true'}
  - {type: bool, given: '"true"', stored: 'true'}
  - {type: bool, given: '"maybe"'}
  - {type: int2, given: '"-7"', stored: '-7'}
  - {type: int2, given: '40000'}
  - {type: int2, given: '1.5'}
  - {type: int8, given: '"9223372036854775807"', stored: '9223372036854775807'}
  - {type: int8, as: string, given: '"+007"', stored: '7'}
  - {type: int8, as: decimal, given: '"1.5"'}
  - {type: int8, as: decimal, given: '12', stored: '12'}
  - {type: real, given: '0.1', stored: '0.1'}
  - {type: real, given: '1e300'}
  - {type: float8, given: '"-Infinity"', stored: '-Infinity'}
  - {type: 'numeric(12,2)', given: '"-1.005"', stored: '-1.01'}
  - {type: 'numeric(12,2)', given: '"NaN"', stored: 'NaN'}
  - {type: 'numeric(12,2)', given: '"much"'}
  - {type: 'numeric(5,-2)', given: '1250', stored: '1300'}
  - {type: 'numeric(38,18)', given: '"1e16"', stored: '10000000000000000.000000000000000000'}
  - {type: 'numeric(38,18)', given: '"-12345678901234567.123456789012345678"', stored: '-12345678901234567.123456789012345678'}
  - {type: numeric, given: '"1.50e1"', stored: '15.0'}
  - {type: numeric, given: '"1e40"', stored: '10000000000000000000000000000000000000000'}
  - {type: numeric, given: '"1.0000000000000000000000000000000000"', stored: '1.0000000000000000000000000000000000'}
  - {type: text, given: '12', stored: '12'}
  - {type: text, given: '{"$time": "2027-01-05T12:00:00Z"}'}
  - {type: text, given: '"a\u0000"'}
  - {type: 'char(4)', given: '"ab      "', stored: 'ab'}
  - {type: bytea, given: '{"$bytes": "00ff"}', stored: '\x00ff'}
  - {type: bytea, given: '"ab"'}
  - {type: uuid, as: string, given: '"A0EEBC999C0B4EF8BB6D6BB9BD380A11"', stored: 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'}
  - {type: uuid, given: '"a0ee"'}
  - {type: timestamptz, given: '"infinity"', stored: 'infinity'}
  - {type: timestamptz, given: '"2027-01-05 12:00:00.123456"', stored: '2027-01-05 12:00:00.123456+00'}
  - {type: timestamptz, given: '1800000000'}
  - {type: timestamptz, as: micros, given: '"-infinity"', stored: '-infinity'}
  - {type: date, as: string, given: '"infinity"', stored: 'infinity'}
  - {type: time, given: '"10:00:00"', stored: '10:00:00'}
  - {type: time, given: '"10:00"'}
  - {type: interval, given: '"1 day 02:00:00"', stored: '1 day 02:00:00'}
  - {type: interval, given: '"1 days"'}
  - {type: inet, given: '"2001:db8::1"', stored: '2001:db8::1/128'}
  - {type: inet, given: '"10.0.0.1/32"'}
  - {type: int4range, given: '"[1,4)"', stored: '[1,4)'}
  - {type: money, given: '"$1,001.50"', stored: '$1,001.50'}
  - {type: money, given: '1.5'}
  - {type: jsonb, given: '{"a.b": [1, 2.5, null]}', stored: '{"a.b": [1, 2.5, null]}'}
  - {type: jsonb, given: '{"a": "\u0000"}'}
  - {type: json, given: '"{not json"'}
  - {type: 'int4[]', given: '[[1, null], ["3", 4]]', stored: '{{1,NULL},{3,4}}'}
  - {type: 'int4[]', given: '[]', stored: '{}'}
  - {type: 'int4[]', given: '[[]]'}
  - {type: 'int4[]', given: '[[1], [2, 3]]'}
  - {type: 'int4[]', given: '"{1}"'}
  - {type: 'text[]', given: '[["a,\"", "NULL"]]', stored: '{{"a,\"","NULL"}}'}
  - {type: 'numeric(4,1)[]', given: '[0.25, "1"]', stored: '{0.3,1.0}'}
  - {type: 'timestamptz[]', given: '["infinity", {"$time": "2027-01-05T12:00:00Z"}]', stored: '{infinity,"2027-01-05 12:00:00+00"}'}
  - {type: 'macaddr[]', given: '["08:00:2B:01:02:03"]'}
  - {type: 'bytea[]', given: '[{"$bytes": "01"}]', stored: '{"\\x01"}'}
  - {type: 'jsonb[]', given: '[{"a": 1}]', stored: '{"{\"a\": 1}"}'}

# Each is the key of a row of once. In the other spelling it is a repeat, and an update finds it, also where the copy made the document.
keys:
  - {type: numeric, given: '"1.10"', respelled: '"1.1"', stored: '1.10'}
  - {type: numeric, as: string, given: '"1.10"', respelled: '"1.100"', stored: '1.10'}
  - {type: 'numeric(78,0)', given: '"1e35"', respelled: '"100000000000000000000000000000000000.0"', stored: '100000000000000000000000000000000000'}
  - {type: 'numeric(78,0)', given: '"123456789012345678901234567890123456"', respelled: '"+123456789012345678901234567890123456"', stored: '123456789012345678901234567890123456'}
  - {type: uuid, as: string, given: '"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"', respelled: '"A0EEBC999C0B4EF8BB6D6BB9BD380A11"', stored: 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'}
  - {type: int8, as: string, given: '7', respelled: '"007"', stored: '7'}
  - {type: timestamptz, given: '"infinity"', respelled: '"Infinity"', stored: 'infinity'}
  - {type: macaddr, given: '"08:00:2B:01:02:03"'}
  - {type: 'int4[]', given: '[1]'}

# WHO stands for the client and the side. Each call has one outcome, and the query then gives those rows for each WHO.
stories:
  - name: a repeat leaves nothing of its triggers, and is not refused by them
    schema: |
      CREATE TABLE wallets (who text PRIMARY KEY, balance int NOT NULL);
      CREATE TABLE debits (who text, n int, amount int, PRIMARY KEY (who, n));
      CREATE FUNCTION debit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF new.amount = 0 THEN RETURN NULL; END IF;
        UPDATE wallets SET balance = balance - new.amount WHERE who = new.who;
        IF (SELECT balance < 0 FROM wallets WHERE who = new.who) THEN RAISE 'insufficient funds'; END IF;
        RETURN new; END $$;
      CREATE TRIGGER debit BEFORE INSERT ON debits FOR EACH ROW EXECUTE FUNCTION debit()
    only: source
    calls:
      - [done, '{"steps": [{"do": "insert", "table": "wallets", "row": {"who": "WHO", "balance": 100}}]}']
      - [done, '{"once": {"table": "debits", "row": {"who": "WHO", "n": 1, "amount": 30}}}']
      - [repeated, '{"once": {"table": "debits", "row": {"who": "WHO", "n": 1, "amount": 30}}}']
      - [done, '{"once": {"table": "debits", "row": {"who": "WHO", "n": 2, "amount": 40}}}']
      - [repeated, '{"once": {"table": "debits", "row": {"who": "WHO", "n": 2, "amount": 40}}}']
      - [failed, '{"once": {"table": "debits", "row": {"who": "WHO", "n": 3, "amount": 40}}}']
      - [refused, '{"once": {"table": "debits", "row": {"who": "WHO", "n": 4, "amount": 0}}}']
    query: SELECT balance, (SELECT count(*) FROM debits WHERE who = 'WHO') FROM wallets WHERE who = 'WHO'
    rows: (30,2)

  - name: a commit that is refused with the application's own state has a known outcome
    schema: |
      CREATE TABLE entries (who text PRIMARY KEY);
      CREATE FUNCTION unbalanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'unbalanced' USING errcode = 'LG001'; END $$;
      CREATE CONSTRAINT TRIGGER unbalanced AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION unbalanced()
    only: source
    calls:
      - ['failed: ("ERROR|"error|DatabaseError)', '{"steps": [{"do": "insert", "table": "entries", "row": {"who": "WHO"}}]}']
    query: SELECT count(*) FROM entries
    rows: (0)

  - name: a number and a UUID are drawn for columns of other types
    schema: |
      CREATE SEQUENCE serials;
      CREATE TABLE vouchers (who text PRIMARY KEY, serial numeric(12,2) DEFAULT nextval('serials'), token char(40) DEFAULT gen_random_uuid())
    only: source
    calls:
      - [done, '{"steps": [{"do": "insert", "table": "vouchers", "row": {"who": "WHO"}}]}']
    query: SELECT serial > 0, length(token) FROM vouchers WHERE who = 'WHO'
    rows: (t,36)

  - name: a duplicate is taken, and ends its transaction
    schema: CREATE TABLE seats (who text, n int, holder text, PRIMARY KEY (who, n), UNIQUE (who, holder))
    mapping: 'seats: {shard_key: [who]}'
    calls:
      - [done, '{"steps": [{"do": "insert", "table": "seats", "row": {"who": "WHO", "n": 1, "holder": "a"}}, {"do": "insert", "table": "seats", "row": {"who": "WHO", "n": 2, "holder": "b"}}]}']
      - [taken, '{"steps": [{"do": "insert", "table": "seats", "row": {"who": "WHO", "n": 1, "holder": "c"}}]}']
      - [taken, '{"once": {"table": "seats", "row": {"who": "WHO", "n": 3, "holder": "a"}}}']
      - [taken, '{"steps": [{"do": "update", "table": "seats", "key": {"who": "WHO", "n": 2}, "row": {"holder": "a"}}]}']
      - [taken, '{"steps": [{"do": "insert", "table": "seats", "row": {"who": "WHO", "n": 1}, "caught": true}]}']
      - ['taken|failed', '{"steps": [{"do": "insert", "table": "seats", "row": {"who": "WHO", "n": 1}, "caught": true}, {"do": "insert", "table": "seats", "row": {"who": "WHO", "n": 4}}]}']
      - [absent, '{"steps": [{"do": "update", "table": "seats", "key": {"who": "WHO", "n": 4}, "row": {"holder": "d"}}]}']
    query: SELECT n, holder FROM seats WHERE who = 'WHO' ORDER BY n
    rows: (1,a) (2,b)

  - name: a claim finds an owner whose key is binary, or whose write has only begun
    schema: CREATE TABLE users (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), email text NOT NULL UNIQUE)
    mapping: 'users: {claims: true}'
    calls:
      - [done, '{"steps": [{"do": "insert", "table": "users", "row": {"email": "WHO"}}]}']
      - [taken, '{"steps": [{"do": "insert", "table": "users", "row": {"email": "WHO"}}]}']
      - [done, '{"together": true, "steps": [{"do": "insert", "table": "users", "row": {"email": "WHO 1"}}, {"do": "insert", "table": "users", "row": {"email": "WHO 2"}}]}']
      - [taken, '{"together": true, "once": {"table": "users", "row": {"id": "00000000-0000-0000-0000-000000000001", "email": "WHO 3"}},
          "steps": [{"do": "insert", "table": "users", "row": {"email": "WHO 4"}}, {"do": "insert", "table": "users", "row": {"email": "WHO 4"}}]}']
    query: SELECT count(*) FROM users WHERE email LIKE 'WHO%'
    rows: (3)

  - name: defaults are filled in whole, and in the application's zone
    schema: |
      CREATE TABLE cards (
        who text PRIMARY KEY, expires timestamptz NOT NULL DEFAULT 'infinity', since date DEFAULT '-infinity', until timestamp DEFAULT '9999-12-31 23:59:59.999999',
        limits numeric(4,1)[] DEFAULT '{1,2}', terms jsonb DEFAULT '{"a.b": [1.0]}',
        made timestamptz DEFAULT now(), here timestamp(3) DEFAULT CURRENT_TIMESTAMP, in_utc timestamp DEFAULT (now() AT TIME ZONE 'utc'));
      ALTER ROLE CURRENT_USER SET TimeZone = 'Asia/Kolkata'
    calls:
      - [done, '{"steps": [{"do": "insert", "table": "cards", "row": {"who": "WHO"}}]}']
    query: |
      SELECT expires, since, until, limits, terms = '{"a.b": [1.0]}',
        round(extract(epoch FROM here - made::timestamp) / 60), round(extract(epoch FROM in_utc - made::timestamp) / 60) FROM cards WHERE who = 'WHO'
    rows: (infinity,-infinity,"9999-12-31 23:59:59.999999","{1.0,2.0}",t,330,0)

  - name: a null is never the default
    schema: CREATE TABLE reviews (who text PRIMARY KEY, state text NOT NULL DEFAULT 'approved', note text DEFAULT 'none')
    mapping: 'reviews: {omit_nulls: true}'
    calls:
      - [refused, '{"steps": [{"do": "insert", "table": "reviews", "row": {"who": "WHO", "state": null}}]}']
      - [done, '{"steps": [{"do": "insert", "table": "reviews", "row": {"who": "WHO", "note": null}}]}']
      - [refused, '{"steps": [{"do": "update", "table": "reviews", "key": {"who": "WHO"}, "row": {"state": null}}]}']
    query: SELECT state, note FROM reviews WHERE who = 'WHO'
    rows: (approved,)

  - name: a generated column is given with its inputs
    schema: CREATE TABLE logins (who text PRIMARY KEY, email text, name text, login text GENERATED ALWAYS AS (lower(email)) STORED)
    calls:
      - [done, '{"steps": [{"do": "insert", "table": "logins", "row": {"who": "WHO", "email": "Old", "login": "old"}}]}']
      - [refused, '{"steps": [{"do": "update", "table": "logins", "key": {"who": "WHO"}, "row": {"email": "Stale"}}]}']
      - [done, '{"steps": [{"do": "update", "table": "logins", "key": {"who": "WHO"}, "row": {"email": "New", "login": "new"}}]}']
      - [done, '{"steps": [{"do": "update", "table": "logins", "key": {"who": "WHO"}, "row": {"name": "Ann"}}]}']
    query: SELECT email, name, login FROM logins WHERE who = 'WHO'
    rows: (New,Ann,new)
