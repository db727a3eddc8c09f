// The catalogs of the kinds of object that do not exist here. Clients query them nevertheless.

#include "coordinator/introspection/system_catalogs/system_table.h"

namespace tessera {

void add_empty_catalogs(SystemTableList& list) {
  list.add_catalog(
      2602, "pg_amop",
      "oid oid, amopfamily oid, amoplefttype oid, amoprighttype oid, amopstrategy int2, "
      "amoppurpose char, amopopr oid, amopmethod oid, amopsortfamily oid");
  list.add_catalog(
      2603, "pg_amproc",
      "oid oid, amprocfamily oid, amproclefttype oid, amprocrighttype oid, amprocnum int2, "
      "amproc regproc");
  list.add_catalog(
      2605, "pg_cast",
      "oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char, castmethod char");
  list.add_catalog(2607, "pg_conversion",
                   "oid oid, conname name, connamespace oid, conowner oid, conforencoding int4, "
                   "contoencoding int4, conproc regproc, condefault bool");
  list.add_catalog(
      826, "pg_default_acl",
      "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _aclitem");
  list.add_catalog(
      3466, "pg_event_trigger",
      "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char, "
      "evttags _text");
  list.add_catalog(
      2328, "pg_foreign_data_wrapper",
      "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl _aclitem, "
      "fdwoptions _text");
  list.add_catalog(
      1417, "pg_foreign_server",
      "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, "
      "srvacl _aclitem, srvoptions _text");
  list.add_catalog(3118, "pg_foreign_table", "ftrelid oid, ftserver oid, ftoptions _text");
  list.add_catalog(3394, "pg_init_privs",
                   "objoid oid, classoid oid, objsubid int4, privtype char, initprivs _aclitem");
  list.add_catalog(2613, "pg_largeobject", "loid oid, pageno int4, data bytea");
  list.add_catalog(2995, "pg_largeobject_metadata", "oid oid, lomowner oid, lomacl _aclitem");
  list.add_catalog(2753, "pg_opfamily",
                   "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid");
  list.add_catalog(6237, "pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid");
  list.add_catalog(1214, "pg_shdepend",
                   "dbid oid, classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, "
                   "deptype char");
  list.add_catalog(3592, "pg_shseclabel", "objoid oid, classoid oid, provider text, label text");
  list.add_catalog(
      3381, "pg_statistic_ext",
      "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4, "
      "stxkeys int2vector, stxkind _char, stxexprs pg_node_tree");
  list.add_catalog(3576, "pg_transform",
                   "oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc");
  list.add_catalog(
      3764, "pg_ts_template",
      "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc");
  list.add_catalog(1418, "pg_user_mapping", "oid oid, umuser oid, umserver oid, umoptions _text");
  list.add_view(kSystemSchemaName, "pg_prepared_xacts",
                "transaction xid, gid text, prepared timestamptz, owner name, database name");
  list.add_view(kSystemSchemaName, "pg_rules",
                "schemaname name, tablename name, rulename name, definition text");
  list.add_view(kSystemSchemaName, "pg_user_mappings",
                "umid oid, srvid oid, srvname name, umuser oid, usename name, umoptions _text");
  list.add_catalog(6243, "pg_parameter_acl", "oid oid, parname text, paracl _aclitem");
}

}  // namespace tessera
