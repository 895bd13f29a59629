# A tree's digest depended on the locale

**Found by** an independent model-run test of trees and workspaces.

**Symptom.** In a Latin-1 locale, `put --tree` stored `café.exr` under another name, and `get --tree --delete` renamed a correct file.

**Cause.** The JVM converts names by the locale, and the launcher replaced only an ASCII one.

**Fix.** The launcher uses `C.UTF-8` in place of any locale that is not UTF-8. In such a JVM, `TreeClient` refuses names and link targets beyond ASCII.

**Cost.** A name that is stored as Latin-1 is refused, as in other locales.

**Tests.** The reproduction, which CI runs.
