# REDIRECT told a confined connection the keys of a wider token

Status: fixed.

A tester of tokens set up `REDIRECT` between two connections with a confined token. The tracking one then sent `AUTH` with a wider token, and the other was told the name of another service's key.

A change of token judged only what the connection itself would hear. The admin token could also redirect to any connection, although the manual asks for the same token.

The change is now judged at both ends, and a tracking connection whose target may not know its keys is closed. A renewal with equal rights passes. `REDIRECT` needs the same token, even from the admin. That costs one more look-up of a token in such an `AUTH`.

`TestAWiderTokenRedirectsNothingToANarrowerOne` shows it.
