# The README's command could run a stranger's package

**How it showed.** The README had `npx` start the program. Outside the folder of the install, that fetches and runs the registry's package `runnel`, which is
somebody else's.

**Cause.** `npx` falls back on the registry.

**Fix.** The documents give the path `./node_modules/.bin/runnel`, which can only fail.

**Test.** `documents::no_document_has_npx_fetch_the_package_of_another`.

**Cost.** None.
