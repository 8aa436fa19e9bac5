# Strangers close or read the status page

Ids: security-9, security-10.

**How it showed.** 300 idle connections closed an operator's (`page-open-connection`), and a page on loopback answered under any site's name (`page-host-header`).

**Cause.** The oldest connection was closed whoever had it, and nothing read the `Host` header.

**Fix.** Connections that have made a request and those that have not each keep half of the places. Without credentials, a page on loopback answers only under `localhost` or an IP address.

**Tests.** `the_page_answers_no_other_site_and_keeps_its_readers_through_a_flood`.

**Cost.** A proxy in front of such a page must rewrite the header.

**Attack.** Both original cases pass, and the test fails without the check of the header. A flood still closed a reader who had shown a certificate but not asked yet (security-a3). The handshake now counts: `test_a_flood_spares_a_reader_of_the_page_who_has_not_asked_yet`. The page refused a host's certificate, none, and TLS 1.2.
